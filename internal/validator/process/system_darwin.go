package process

// suitSystem has nothing to set here.
func suitSystem() error { return nil }

func schedule(int32) error { return nil }

func memoryLimit() int64 { return 0 }
