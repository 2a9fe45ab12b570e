package wire

// First returns a signature without its second.
func (s *Signature) First() *Signature {
	return &Signature{PublicKey: s.GetPublicKey(), Signature: s.GetSignature()}
}

// AsSecond returns the first of a signature, to go beside another.
func (s *Signature) AsSecond() *Countersignature {
	return &Countersignature{PublicKey: s.GetPublicKey(), Signature: s.GetSignature()}
}

// Alone returns a second signature as one that stands by itself.
func (c *Countersignature) Alone() *Signature {
	return &Signature{PublicKey: c.GetPublicKey(), Signature: c.GetSignature()}
}
