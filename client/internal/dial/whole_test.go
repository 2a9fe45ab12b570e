package dial

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMessageIsReadWithItsPrefix(t *testing.T) {
	var parts []io.Reader
	var sent, got []byte
	for _, size := range []int{3, 0, 20, 11} {
		prefix, message := binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), bytes.Repeat([]byte{byte(size)}, size)
		parts, sent = append(parts, bytes.NewReader(prefix), bytes.NewReader(message)), append(append(sent, prefix...), message...)
	}
	body, buffer := &messages{ReadCloser: io.NopCloser(io.MultiReader(parts...))}, make([]byte, 16)
	var reads []int
	n, err := body.Read(buffer)
	for ; err == nil; n, err = body.Read(buffer) {
		reads, got = append(reads, n), append(got, buffer[:n]...)
	}
	require.Equal(t, io.EOF, err)
	require.Equal(t, []int{8, 5, 16, 9, 16}, reads)
	require.Equal(t, sent, got)
}
