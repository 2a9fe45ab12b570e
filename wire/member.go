package wire

import "bytes"

// HasKey reports whether a member may sign with a key: its own, or its old one while it changes them. A nil member has none.
func (m *Member) HasKey(key []byte) bool {
	return len(key) > 0 && (bytes.Equal(m.GetPublicKey(), key) || bytes.Equal(m.GetOldKey(), key))
}
