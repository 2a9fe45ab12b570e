package process

// suitSystem has nothing to set here.
func suitSystem() error { return nil }

func schedule(Urgency) error { return nil }

func mendSlack(int) int { return 0 }

func ignoreSlack() {}

func memoryLimit() int64 { return 0 }
