package process

// suitSystem has nothing to set here.
func suitSystem() error { return nil }
