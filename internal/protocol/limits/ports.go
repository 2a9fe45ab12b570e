package limits

// Ports.
const (
	Ports           = 64 // of one ledger
	PortWitnesses   = 31
	PortCallers     = 256
	PortIDBytes     = 16
	PortPlaceBytes  = 255
	PortTermsBytes  = 16 << 10
	PortResultBytes = 1024
	PortAsks        = 64        // of one tree on its root, and on all other ledgers together
	PortPageOrders  = 2000      // in one page, and answers in one report
	PortPageBytes   = 512 << 10 // one witness's pages of one block end once they pass this
	PortReports     = 16        // of one witness to one port, in one block
	PortLeftOut     = 1000      // parts that one audit leaves out
	PortSuspects    = 256       // deals that one audit names as perhaps paid in lost blocks
	PortOpenBytes   = 32 << 20  // the terms of one port's open orders

	DefaultPortPatienceMs = 4000
	LeastPortPatienceMs   = 500
	DefaultPortOrders     = 20_000
	MostPortOrders        = 100_000
)
