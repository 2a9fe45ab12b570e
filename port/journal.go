package port

// Journal is the data of the event named journal, which a port's ledger puts into the history of its witnesses.
type Journal struct {
	// Port is ledger/port.
	Port string `json:"port"`
	// Orders are confirms, in the order in which they were booked.
	Orders []Booked `json:"orders"`
}

// Booked is an order that an outside system has confirmed.
type Booked struct {
	Order ID `json:"order"`
	// Turn rises with each confirm that the ledger orders, and is zero before format 8. Whatever an order's hold has taken was paid
	// in by orders with earlier turns. Those may have been booked later, since an answer can be lost.
	Turn uint64 `json:"turn,omitempty,string"`
	// Root, Submitter and ID name its deal. They are empty if governance placed the order.
	Root      string `json:"root,omitempty"`
	Submitter string `json:"submitter,omitempty"`
	ID        string `json:"id,omitempty"`
	// Parties are its other signers, and a timer's parties.
	Parties []string `json:"parties,omitempty"`
	Terms   []byte   `json:"terms"`
}
