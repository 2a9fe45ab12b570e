package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

const wordBytes = 32

// Word is a value of the EVM, such as a bytes32.
type Word [wordBytes]byte

// Left returns the word of a bytes16, or of any other fixed number of bytes.
func Left(data []byte) (w Word) {
	copy(w[:], data)
	return w
}

// Int returns the word as a number.
func (w Word) Int() *big.Int { return new(big.Int).SetBytes(w[:]) }

// Uint64 returns the word's lowest 64 bits.
func (w Word) Uint64() uint64 { return binary.BigEndian.Uint64(w[wordBytes-8:]) }

// Address returns the word's lowest 160 bits.
func (w Word) Address() Address { return Address(w[wordBytes-len(Address{}):]) }

// Tuple is a struct's fields, as an argument.
type Tuple []any

// List is an array of any length, as an argument.
type List []any

// Input encodes a call to a function, whose signature is written like "transfer(address,uint256)".
func Input(signature string, args ...any) []byte {
	selector := Keccak([]byte(signature))
	return slices.Concat(selector[:4], Encode(args...))
}

// Encode lays out values by Solidity's ABI. It panics unless each is a Word, Address, bool, int, uint64, *big.Int, []byte,
// string, Tuple or List. No number may be negative.
func Encode(values ...any) []byte {
	encoded, _ := encodeAll(values)
	return encoded
}

func encodeAll(values []any) (encoded []byte, dynamic bool) {
	type deferred struct {
		at   int
		data []byte
	}
	var tails []deferred
	for _, value := range values {
		data, later := encode(value)
		if later {
			tails = append(tails, deferred{len(encoded), data})
			data = number(0)
		}
		encoded = append(encoded, data...)
	}
	for _, tail := range tails {
		copy(encoded[tail.at:], number(uint64(len(encoded))))
		encoded = append(encoded, tail.data...)
	}
	return encoded, len(tails) > 0
}

func encode(value any) (encoded []byte, dynamic bool) {
	switch v := value.(type) {
	case Word:
		return v[:], false
	case Address:
		return append(make([]byte, wordBytes-len(v), wordBytes), v[:]...), false
	case bool:
		if v {
			return number(1), false
		}
		return number(0), false
	case int:
		return number(uint64(v)), false
	case uint64:
		return number(v), false
	case *big.Int:
		return v.FillBytes(make([]byte, wordBytes)), false
	case string:
		return encode([]byte(v))
	case []byte:
		return slices.Concat(number(uint64(len(v))), v, make([]byte, -len(v)&(wordBytes-1))), true
	case Tuple:
		return encodeAll(v)
	case List:
		return append(number(uint64(len(v))), Encode(v...)...), true
	default:
		panic(fmt.Sprintf("a %T cannot be passed to a contract", value))
	}
}

func number(n uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, wordBytes-8, wordBytes), n)
}

// Output is what a function returned, or the data of an event.
type Output []byte

var errOutput = errors.New("the contract's answer is not of the expected form")

// Words returns the first values, which have fixed sizes.
func (o Output) Words(count int) ([]Word, error) {
	if len(o) < count*wordBytes {
		return nil, errOutput
	}
	words := make([]Word, count)
	for i := range words {
		words[i] = Word(o[i*wordBytes:])
	}
	return words, nil
}

// Bytes returns the value at a position, which is bytes or a string.
func (o Output) Bytes(position int) ([]byte, error) { return o.tail(position, 1) }

// List returns the value at a position, which is an array of words.
func (o Output) List(position int) ([]Word, error) {
	data, err := o.tail(position, wordBytes)
	if err != nil {
		return nil, err
	}
	return data.Words(len(data) / wordBytes)
}

func (o Output) tail(position, elementBytes int) (Output, error) {
	offset, fits := o.size(position * wordBytes)
	count, alsoFits := o.size(offset)
	end := offset + wordBytes + count*elementBytes
	if !fits || !alsoFits || end > len(o) {
		return nil, errOutput
	}
	return o[offset+wordBytes : end : end], nil
}

// size reads an offset or a length, neither of which can be more than the output has bytes.
func (o Output) size(at int) (size int, fits bool) {
	if at+wordBytes > len(o) {
		return 0, false
	}
	n := Word(o[at:]).Int()
	if !n.IsInt64() || n.Int64() > int64(len(o)) {
		return 0, false
	}
	return int(n.Int64()), true
}
