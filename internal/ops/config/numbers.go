package config

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Duration is a length of time that is written like "90s" or "12h". Ledgers count in milliseconds, so it is whole ones.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	switch d.Duration, err = time.ParseDuration(string(text)); {
	case d.Duration < 0:
		return errors.New("a duration cannot be negative")
	case d.Duration%time.Millisecond != 0:
		return errors.New("a duration must be a whole number of milliseconds")
	}
	return err
}

// errZero refuses a zero that was written out, where the wire takes zero for the default.
var errZero = errors.New("it cannot be zero; leave it out for the default")

// Period is a Duration that is zero only if it was not given.
type Period struct{ Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Period) UnmarshalText(text []byte) error {
	if err := p.Duration.UnmarshalText(text); err != nil || *p != (Period{}) {
		return err
	}
	return errZero
}

// Count is a whole number that is zero only if it was not given.
type Count struct{ Value uint32 }

// MarshalText implements encoding.TextMarshaler.
func (c Count) MarshalText() ([]byte, error) { return fmt.Append(nil, c.Value), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Count) UnmarshalText(text []byte) error {
	number, err := strconv.ParseUint(strings.ReplaceAll(string(text), "_", ""), 10, 32)
	switch c.Value = uint32(number); {
	case err != nil:
		return fmt.Errorf("it must be a whole number from 1 to %d, in decimal digits", uint32(math.MaxUint32))
	case number == 0:
		return errZero
	}
	return nil
}
