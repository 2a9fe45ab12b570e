package request

// The codes with which one validator declines an item.
const (
	Busy         = "busy"
	Invalid      = "invalid"
	Unauthorized = "unauthorized"
)
