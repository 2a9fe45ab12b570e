package reason

// DisksFull refuses a call that a ledger had taken before its validators ran short of space, or that another ledger sent.
var DisksFull = define("disks_full", "the disks of %s's validators are nearly full")
