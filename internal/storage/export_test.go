package storage

import "time"

// Hurry has a storage try again without a pause, and give up after some silence.
func (s *Storage) Hurry(silence time.Duration) { s.patience = patience{silence: silence} }
