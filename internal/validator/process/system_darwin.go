package process

// suitSystem has nothing to set here.
func suitSystem() error { return nil }

func schedule(Urgency) error { return nil }

func memoryLimit() int64 { return 0 }
