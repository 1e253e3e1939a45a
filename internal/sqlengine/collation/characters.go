package collation

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// ID is MySQL's number of a collation.
type ID uint16

// The collations that have rules of their own.
const (
	Binary              ID = 63
	UTF8MB3UnicodeCI    ID = 192
	UTF8MB4UnicodeCI    ID = 224
	UTF8MB4Unicode520CI ID = 246
	UTF8MB4Unicode900CI ID = 255
	UTF8MB4CodePoints   ID = 309
)

// definition is one line of tables/characters.txt, which lists every collation that a stored key can have.
type definition struct {
	name       string
	isPadSpace bool
	// offset and length locate the collation's character table in the contents of tables/characters.zst.
	offset, length int
}

var getDefinitions = sync.OnceValue(func() map[ID]definition {
	definitions := map[ID]definition{}
	for line := range strings.Lines(string(readTableFile("tables/characters.txt"))) {
		var id ID
		var parsed definition
		if _, err := fmt.Sscan(line, &id, &parsed.name, &parsed.isPadSpace, &parsed.offset, &parsed.length); err != nil {
			panic(fmt.Sprintf("invalid embedded collation %q: %v", line, err))
		}
		definitions[id] = parsed
	}
	return definitions
})

// codePointTable orders characters by their code points.
var codePointTable = &weightTable{firstCharacters: []rune{0}, runs: []weightRun{{flags: flagAscending, weights: []uint32{1}}}}

// loadCharacterTable returns a table with exactly one weight for each character. These weights are a frozen copy of
// go-mysql-server's, which testdata/freeze.go wrote. A table is a sequence of runs, each of which is these signed varints:
//
//	character count | flags | weight of the first character, minus that of the previous run's
func (defined definition) loadCharacterTable() *weightTable {
	data, err := zstd.DecodeTo(nil, readTableFile("tables/characters.zst"))
	if err != nil {
		panic(fmt.Sprintf("invalid embedded table of collation %s: %v", defined.name, err))
	}
	data = data[defined.offset:][:defined.length]
	readInteger := func() int64 {
		value, size := binary.Varint(data)
		data = data[size:]
		return value
	}
	table := &weightTable{}
	for character, weight := rune(0), int64(0); len(data) > 0; {
		characterCount, flags := readInteger(), readInteger()
		weight += readInteger()
		table.appendRun(weightRun{firstCharacter: character, flags: uint32(flags), weights: []uint32{uint32(weight)}})
		character += rune(characterCount)
	}
	return table
}
