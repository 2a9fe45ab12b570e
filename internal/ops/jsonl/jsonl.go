// Package jsonl reads and writes JSON Lines.
package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// LineBytes is the longest line that a Reader takes by default.
const LineBytes = 1 << 20

// ErrSyntax is for a line that is not JSON. The next line can still be read.
var ErrSyntax = errors.New("bad JSON")

// ErrTooLong ends a file, since no more of it can be read.
var ErrTooLong = errors.New("the line is longer")

const bufferBytes = 256 << 10

// Reader reads one value from each line. It passes over blank lines, carriage returns and a byte order mark.
type Reader struct {
	name    string
	scanner *bufio.Scanner
	options []json.Options
	number  int
	limit   int
}

// NewReader reads from r, and calls it name in errors.
func NewReader(name string, r io.Reader, options ...json.Options) *Reader {
	return NewLongReader(name, r, LineBytes, options...)
}

// NewLongReader is NewReader for lines of up to a given number of bytes.
func NewLongReader(name string, r io.Reader, limit int, options ...json.Options) *Reader {
	scanner := bufio.NewScanner(r)
	scanner.Buffer(make([]byte, bufferBytes), limit)
	return &Reader{name: name, scanner: scanner, options: options, limit: limit}
}

// Read decodes the next line into value. After the last line it returns io.EOF.
func (r *Reader) Read(value any) error {
	for r.number++; r.scanner.Scan(); r.number++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff")))
		if r.number == 1 && isUTF16(line) {
			return r.Blame(errors.New("the file is UTF-16; save it as UTF-8"))
		}
		if len(line) > 0 {
			return r.Blame(explain("the line", json.Unmarshal(line, value, r.options...)))
		}
	}
	if errors.Is(r.scanner.Err(), bufio.ErrTooLong) {
		return r.Blame(fmt.Errorf("%w than %d bytes", ErrTooLong, r.limit))
	}
	if err := r.scanner.Err(); err != nil {
		return r.Blame(err)
	}
	return io.EOF
}

// isUTF16 looks for a byte order mark, or for the zero that goes with an opening brace.
func isUTF16(line []byte) bool {
	start := string(line[:min(2, len(line))])
	return start == "\xff\xfe" || start == "\xfe\xff" || start == "{\x00" || start == "\x00{"
}

// Line is the number of the line last read.
func (r *Reader) Line() int { return r.number }

// Blame adds the name and the number of the line last read to an error. It returns nil for nil.
func (r *Reader) Blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s, line %d: %w", r.name, r.number, err)
}

// Decode reads one value, whose every field must be known.
func Decode(text []byte, value any) error {
	return explain("it", json.Unmarshal(text, value, json.RejectUnknownMembers(true)))
}

// Normalize returns a call's arguments in the one form that the same arguments always have: with no spaces or needless
// escapes, and with the names in order. A ledger compares the bytes of a repeat. No arguments are an empty object.
func Normalize(args jsontext.Value) (jsontext.Value, error) {
	if len(args) == 0 {
		return jsontext.Value("{}"), nil
	}
	normal := args.Clone()
	err := normal.Format(jsontext.ReorderRawObjects(true))
	return normal, explain("it", err)
}

// explain leaves Go's types out of a decoding error, since they mean nothing to the author of the file.
func explain(whole string, err error) error {
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("%w at column %d: %w", ErrSyntax, syntactic.ByteOffset+1, syntactic.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %q", semantic.JSONPointer.LastToken())
	case semantic.JSONPointer == "":
		return errors.New(whole + " is not a JSON object")
	}
	return fmt.Errorf("%q has the wrong type, or is out of range", semantic.JSONPointer[1:])
}

// Writer writes one value on each line. It buffers, and keeps the first error for Flush.
type Writer struct {
	buffer  *bufio.Writer
	encoder *jsontext.Encoder
	err     error
}

// NewWriter writes to w.
func NewWriter(w io.Writer) *Writer {
	buffer := bufio.NewWriterSize(w, bufferBytes)
	// A contract of an earlier format may have stored a name twice, which must not keep the other lines from being written.
	return &Writer{buffer: buffer, encoder: jsontext.NewEncoder(buffer, jsontext.AllowDuplicateNames(true))}
}

// Write writes one line, and reports whether everything so far has been written.
func (w *Writer) Write(value any) bool {
	if w.err == nil {
		w.err = json.MarshalEncode(w.encoder, value, json.Deterministic(true))
	}
	return w.err == nil
}

// Flush writes what is buffered, and returns the first error.
func (w *Writer) Flush() error {
	if w.err == nil {
		w.err = w.buffer.Flush()
	}
	return w.err
}
