package port

import "encoding/json"

// Call is the terms of a port that has no contract of its own, and passes on every call from its callers.
type Call struct {
	// Method is the part of the method's name after the dot.
	Method string          `json:"method"`
	Args   json.RawMessage `json:"args"`
	// Caller is the calling contract as ledger/contract. It is empty if the submitter has called the port itself.
	Caller string `json:"caller"`
	// Root, the first of the Signers and ID name the deal.
	Root    string   `json:"root"`
	Signers []string `json:"signers"`
	ID      string   `json:"id"`
	// TimeMs is the root's time when this attempt of the deal began.
	TimeMs int64 `json:"time_ms"`
	// Attempt is the id of the first order that this attempt of the deal has placed through the port. Holds that have the same are
	// its own, and stay for as long as it lasts.
	Attempt ID `json:"attempt"`
}
