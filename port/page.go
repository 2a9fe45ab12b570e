package port

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"harbourline.example/calltree/internal/protocol/limits"
)

// PageFormat is the first byte of a page.
const PageFormat = 1

// The limits of orders, answers and pages.
const (
	TermsBytes  = limits.PortTermsBytes
	ResultBytes = limits.PortResultBytes // of a result, and of a reason
	PlaceBytes  = limits.PortPlaceBytes
	PageOrders  = limits.PortPageOrders
)

// Page is some of the orders that a port has listed. The ledger certifies its encoding as field 30 of an Answer, which is field 4
// of a Leaf. Nothing else can put bytes there. The block's header names the consortium and the ledger.
//
//	1 byte   PageFormat
//	1 byte   the length of the port's name, and then that name
//	1 byte   the length of the place, and then the place
//
// The orders follow to the end, each as:
//
//	1 byte   the verb
//	16 bytes the id
//	2 bytes  the length of the terms, big-endian, and then the terms
type Page struct {
	// Port is the port's name, without its ledger's.
	Port string
	// Place is the outside system for which governance has opened the port. Any other must not obey the page.
	Place  []byte
	Orders []Order
}

// Encode takes a page that is within the limits.
func (p Page) Encode() []byte {
	encoded := append([]byte{PageFormat, byte(len(p.Port))}, p.Port...)
	encoded = append(append(encoded, byte(len(p.Place))), p.Place...)
	for _, order := range p.Orders {
		encoded = append(append(encoded, byte(order.Verb)), order.ID[:]...)
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(order.Terms))), order.Terms...)
	}
	return encoded
}

var errMalformed = errors.New("the page of orders is malformed")

// ParsePage reads an encoded page, and keeps the slice.
func ParsePage(encoded []byte) (Page, error) {
	var format uint8
	var name, place cryptobyte.String
	rest := cryptobyte.String(encoded)
	if rest.ReadUint8(&format) && format != PageFormat {
		return Page{}, fmt.Errorf("the page of orders has format %d, and this program reads format %d", format, PageFormat)
	}
	if !rest.ReadUint8LengthPrefixed(&name) || !rest.ReadUint8LengthPrefixed(&place) {
		return Page{}, errMalformed
	}
	page := Page{Port: string(name), Place: place}
	for !rest.Empty() {
		var order Order
		whole := rest.ReadUint8((*uint8)(&order.Verb)) && rest.CopyBytes(order.ID[:]) &&
			rest.ReadUint16LengthPrefixed((*cryptobyte.String)(&order.Terms))
		if !whole || !order.Verb.Valid() {
			return Page{}, errMalformed
		}
		page.Orders = append(page.Orders, order)
	}
	return page, nil
}
