package mirror

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// fields are values in PostgreSQL's binary form, each after its length. An array has them so.
// pgx encodes only as it sends, when the database would be waiting.
type fields []byte

var postgresEpochMs = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()

func (f fields) word(n uint32) fields    { return binary.BigEndian.AppendUint32(f, n) }
func (f fields) length(n int) fields     { return f.word(uint32(n)) }
func (f fields) null() fields            { return f.word(math.MaxUint32) }
func (f fields) integer(n uint32) fields { return f.length(4).word(n) }
func (f fields) bigint(n int64) fields   { return binary.BigEndian.AppendUint64(f.length(8), uint64(n)) }
func (f fields) time(ms int64) fields    { return f.bigint((ms - postgresEpochMs) * 1000) }

func (f fields) boolean(yes bool) fields {
	if yes {
		return append(f.length(1), 1)
	}
	return append(f.length(1), 0)
}

func (f fields) text(text string) fields {
	text = asText(text)
	return append(f.length(len(text)), text...)
}

func (f fields) bytes(value []byte) fields { return append(f.length(len(value)), value...) }

func (f fields) textOrNull(text string) fields {
	if text == "" {
		return f.null()
	}
	return f.text(text)
}

// json is null for no value. It is for an array of texts, which the statement must cast. PostgreSQL then reads each value in the
// same memory, where for an array of jsonb it would keep kilobytes for each until the statement ended.
func (f fields) json(value []byte) fields {
	if len(value) == 0 {
		return f.null()
	}
	return f.bytes(asJSONB(value))
}

// uuid is null for no reference.
func (f fields) uuid(reference string) fields {
	if reference == "" {
		return f.null()
	}
	f, _ = hex.AppendDecode(f.length(len(reference)/2), []byte(reference)) // The client has encoded it.
	return f
}

// The kinds of array.
const (
	texts      = pgtype.TextOID
	byteas     = pgtype.ByteaOID
	booleans   = pgtype.BoolOID
	integers   = pgtype.Int4OID
	jsons      = pgtype.JSONBOID
	bigints    = pgtype.Int8OID
	timestamps = pgtype.TimestamptzOID
	uuids      = pgtype.UUIDOID
)

// array makes one parameter of so many fields.
func (f fields) array(kind uint32, elements int) []byte {
	const dimensions, mayHaveNulls, firstIndex = 1, 1, 1
	return append(fields{}.word(dimensions).word(mayHaveNulls).word(kind).length(elements).word(firstIndex), f...)
}

// parameters makes one of each field. None may be null.
func (f fields) parameters() (all [][]byte) {
	for len(f) > 0 {
		end := 4 + binary.BigEndian.Uint32(f)
		all, f = append(all, f[4:end]), f[end:]
	}
	return all
}
