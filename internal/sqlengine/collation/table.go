package collation

import (
	"embed"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

// The .bin files of tableFiles hold the primary weights of the Unicode Collation Algorithm, versions 4.0.0, 5.2.0 and 9.0.0,
// each replaced with its rank. TestTablesMatchMySQL generates them from WEIGHT_STRING. A file is a
// sequence of runs, each of which is these unsigned varints:
//
//	character count | flags | weight count | weights of the first character
//
//go:embed tables
var tableFiles embed.FS

// The flags of a run.
const (
	// flagAscending adds 1 to the last weight for each character after the first.
	flagAscending = 1 << iota
	// flagMatchesOnlyItself marks characters that LIKE distinguishes from others with equal weights.
	flagMatchesOnlyItself
)

// weightRun holds the weights of consecutive code points.
type weightRun struct {
	firstCharacter rune
	flags          uint32
	weights        []uint32
}

// weightTable covers all code points. firstCharacters[i] is that of runs[i].
type weightTable struct {
	firstCharacters []rune
	runs            []weightRun
}

var tableLoaders = map[ID]func() *weightTable{
	UTF8MB4Unicode900CI: makeTableLoader("utf8mb4_0900_ai_ci"),
	UTF8MB4Unicode520CI: makeTableLoader("utf8mb4_unicode_520_ci"),
	UTF8MB4UnicodeCI:    makeTableLoader("utf8mb4_unicode_ci"),
	UTF8MB3UnicodeCI:    makeTableLoader("utf8mb4_unicode_ci"),
}

func getTablePath(collationName string) string { return "tables/" + collationName + ".bin" }

func makeTableLoader(collationName string) func() *weightTable {
	return sync.OnceValue(func() *weightTable { return parseTable(readTableFile(getTablePath(collationName))) })
}

func readTableFile(path string) []byte {
	data, err := tableFiles.ReadFile(path)
	if err != nil {
		panic(fmt.Sprintf("%s is not embedded: %v", path, err))
	}
	return data
}

func parseTable(data []byte) *weightTable {
	readInteger := func() uint32 {
		value, size := binary.Uvarint(data)
		data = data[size:]
		return uint32(value)
	}
	table := &weightTable{}
	for character := rune(0); len(data) > 0; {
		characterCount := readInteger()
		run := weightRun{firstCharacter: character, flags: readInteger()}
		for range readInteger() {
			run.weights = append(run.weights, readInteger())
		}
		table.appendRun(run)
		character += rune(characterCount)
	}
	return table
}

func (table *weightTable) appendRun(run weightRun) {
	table.firstCharacters, table.runs = append(table.firstCharacters, run.firstCharacter), append(table.runs, run)
}

func (table *weightTable) findRun(character rune) *weightRun {
	nextIndex, _ := slices.BinarySearch(table.firstCharacters, character+1)
	return &table.runs[nextIndex-1]
}

// getWeights returns the weights of a character of the run. last is 0 if it has none.
func (run *weightRun) getWeights(character rune) (leading []uint32, last uint32) {
	if len(run.weights) == 0 {
		return nil, 0
	}
	leading, last = run.weights[:len(run.weights)-1], run.weights[len(run.weights)-1]
	if run.flags&flagAscending != 0 {
		last += uint32(character - run.firstCharacter)
	}
	return leading, last
}
