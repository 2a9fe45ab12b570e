package store

// FindDiskSlow stands for some slow reads.
func (s *Store) FindDiskSlow() { s.readers.usual.Store(int64(longestRead)) }
