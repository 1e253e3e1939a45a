// This program wrote tables/characters.txt and tables/characters.zst from go-mysql-server. Run in the package's
// directory, `go run testdata/freeze.go` shows in `git status` whether the library still has those weights.
package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/klauspost/compress/zstd"
)

func encodeRuns(getWeight sql.CollationSorter) (data []byte) {
	previousWeight := int64(0)
	for start, end := rune(0), rune(0); start <= unicode.MaxRune; start = end {
		weight, step := int64(getWeight(start)), int64(0)
		if int64(getWeight(start+1)) == weight+1 {
			step = 1
		}
		for end <= unicode.MaxRune && int64(getWeight(end)) == weight+step*int64(end-start) {
			end++
		}
		for _, value := range []int64{int64(end - start), step, weight + 1 - previousWeight} {
			data = binary.AppendVarint(data, value)
		}
		previousWeight = weight + 1
	}
	return data
}

func main() {
	var directory, tables []byte
	collations := sql.NewCollationsIterator()
	for collation, ok := collations.Next(); ok; collation, ok = collations.Next() {
		if collation.Sorter == nil {
			continue
		}
		runs := encodeRuns(collation.Sorter)
		if !bytes.Contains(tables, runs) {
			tables = append(tables, runs...)
		}
		directory = fmt.Appendln(directory, uint16(collation.ID), collation.Name, collation.PadAttribute == "PAD SPACE", bytes.Index(tables, runs), len(runs))
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err == nil {
		err = errors.Join(os.WriteFile("tables/characters.txt", directory, 0o644), os.WriteFile("tables/characters.zst", encoder.EncodeAll(tables, nil), 0o644))
	}
	if err != nil {
		log.Fatal(err)
	}
}
