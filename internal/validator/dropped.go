package validator

import "harbourline.example/calltree/internal/validator/pool"

// Dropped implements driver.Host.
func (r *replica) Dropped(requests []pool.Request) { r.api.Dropped(requests) }
