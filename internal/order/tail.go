package order

// TailCopier is an Engine whose last votes can be kept apart from its folder.
type TailCopier interface {
	// CopyTail is called after Run has returned. It durably fills an empty folder with the validator's votes and its blocks from a
	// height on. An engine that starts there, at that height or a later one, has forgotten nothing.
	CopyTail(from uint64, dir string) error
}
