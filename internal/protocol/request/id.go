package request

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io/fs"
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
)

// IDReused is the code that rejects a call whose submitter has used its id for another call.
const IDReused = "id_reused"

const idPunctuation = "-_./:+,()#@="

// ValidID reports whether an id is 1 to 64 ASCII letters, digits and marks such as - . and /. Ids end up in keys and
// paths, so no part between slashes is empty, . or .. either.
func ValidID(id string) bool {
	if len(id) > limits.NameBytes {
		return false
	}
	for i := range len(id) {
		if !ValidName(id[i:i+1]) && strings.IndexByte(idPunctuation, id[i]) < 0 {
			return false
		}
	}
	return id != "." && fs.ValidPath(id)
}

// CheckID is ValidID with an error that gives the rule.
func CheckID(id string) error {
	if !ValidID(id) {
		const parts = "no part between slashes may be empty or one or two dots"
		return fmt.Errorf("id %.80q must be 1 to %d letters, digits or any of %s, and %s", id, limits.NameBytes, idPunctuation, parts)
	}
	return nil
}

// IDDate returns the Unix milliseconds in an id that is a UUIDv7, in its usual form of 36 characters and in either case.
func IDDate(id string) (ms int64, dated bool) {
	if len(id) != 36 || id[8] != '-' || id[13] != '-' || id[18] != '-' || id[23] != '-' {
		return 0, false
	}
	var uuid [16]byte
	_, err := hex.Decode(uuid[:], []byte(id[:8]+id[9:13]+id[14:18]+id[19:23]+id[24:]))
	if err != nil || uuid[6]>>4 != 7 || uuid[8]>>6 != 2 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(uuid[:]) >> 16), true
}
