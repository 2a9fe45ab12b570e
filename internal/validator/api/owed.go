package api

// OwesAnswers reports whether any client waits for the answer to a request that this validator has taken.
func (s *Server) OwesAnswers() bool {
	s.watchers.mu.Lock()
	defer s.watchers.mu.Unlock()
	return len(s.watchers.bySubject) > 0
}
