package limits

// ReceiptBytes bounds a receipt that is read. It has a handover of about 3 kB for each epoch that its ledger has had.
const ReceiptBytes = 256 << 20
