package view

import "errors"

// ErrDryRun is for whoever checks a receipt against the terms of a dry run, which could only pass for a deal.
var ErrDryRun = errors.New("these are the terms of a dry run, which changes nothing, so no receipt can prove a deal on them")
