package wire

// Answers reports whether a validator has caught up since it started, and so answers requests even if it is not ready.
func (h *HealthResponse) Answers() bool { return h.GetReady() || h.GetStalled() != "" }
