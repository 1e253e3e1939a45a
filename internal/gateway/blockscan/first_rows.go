package blockscan

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlmemory"
)

// Ranking is ORDER BY with a LIMIT.
type Ranking struct {
	Items    []Item
	Keys     []Key
	RowLimit int
}

// candidate is a row that may be among the first.
type candidate struct {
	key            []byte
	position, word uint64
	// values has one element for each of Source.ColumnIndexes.
	values sql.Row
}

func compareCandidates(left, right candidate) int {
	return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(left.position, right.position))
}

func (row *candidate) estimateBytes() int64 {
	return sqlmemory.EstimateRowBytes(row.values) + int64(len(row.key))
}

// ranker holds the first rows of those that one worker has seen.
type ranker struct {
	*Ranking
	encoder keyEncoder
	columns inputs
	// wordField is the field of the first key if that is a word, or else noField.
	wordField  int
	candidates []candidate
	// cutoff is the last of RowLimit candidates. Until there are so many, it has no key and the greatest word.
	cutoff candidate
	buffer []byte
}

// ProduceFirstRows is ProduceRows for the first rows in the order of ranking, with ties in the order of Spans.
func (scan *Scan) ProduceFirstRows(ctx *sql.Context, ranking *Ranking, emit func() error) error {
	scan.startScan(ctx)
	defer scan.finishScan()
	var mergeMutex sync.Mutex
	var mergedMemory sqlmemory.Reservation
	defer mergedMemory.ReleaseAll(ctx)
	rankers, merged := make([]*ranker, len(scan.workers.all)), scan.newRanker(ranking)
	mergeCandidates := func(current *worker) error {
		mergeMutex.Lock()
		defer mergeMutex.Unlock()
		added := rankers[current.index]
		merged.candidates, added.candidates = append(merged.candidates, added.candidates...), nil
		current.stateMemory.ReleaseAll(ctx)
		err := merged.keepFirstRows(ctx, &mergedMemory)
		added.cutoff = merged.cutoff
		return err
	}
	err := scan.reduceBatches(func(current *worker, selection []int32) error {
		if rankers[current.index] == nil {
			rankers[current.index] = scan.newRanker(ranking)
		}
		if err := rankers[current.index].addRows(current, selection); err != nil || !current.isStateFull() {
			return err
		}
		return mergeCandidates(current)
	})
	for _, current := range scan.workers.all {
		if rankers[current.index] != nil && err == nil {
			err = mergeCandidates(current)
		}
	}
	for index := 0; index < len(merged.candidates) && err == nil; index++ {
		for field, columnIndex := range scan.ColumnIndexes {
			scan.Row[scan.FirstSlot+columnIndex] = merged.candidates[index].values[field]
		}
		err = emit()
	}
	return err
}

func (scan *Scan) newRanker(ranking *Ranking) *ranker {
	created := &ranker{
		Ranking: ranking, encoder: scan.newKeyEncoder(ranking.Keys, ranking.Items), columns: inputs{fields: scan.listAllFields()},
		wordField: noField, cutoff: candidate{word: math.MaxUint64},
	}
	if field := scan.findField(ranking.Keys[0].Value); scan.isWord(field) {
		created.wordField = field
	}
	return created
}

// getWord returns a number that does not decrease in the order of the keys.
func (ranker *ranker) getWord(current *worker, row int32) (word uint64) {
	if ranker.wordField == noField {
		return 0
	}
	if value := current.batch.Fields[ranker.wordField].At(int(row)); value != nil {
		word = binary.BigEndian.Uint64(value)
	}
	if ranker.Keys[0].IsDescending {
		return ^word
	}
	return word
}

func (ranker *ranker) addRows(current *worker, selection []int32) error {
	// If the table is nearly in the opposite order, each row would otherwise replace a candidate.
	index, step := 0, 1
	if last := len(selection) - 1; ranker.getWord(current, selection[last]) < ranker.getWord(current, selection[0]) {
		index, step = last, -1
	}
	for ; 0 <= index && index < len(selection); index += step {
		if word := ranker.getWord(current, selection[index]); word <= ranker.cutoff.word {
			if err := ranker.addRow(current, selection[index], word); err != nil {
				return err
			}
		}
	}
	return nil
}

func (ranker *ranker) addRow(current *worker, row int32, word uint64) (err error) {
	if ranker.buffer, err = ranker.encoder.appendKeys(current, ranker.buffer[:0], row); err != nil {
		return err
	}
	added, scan := candidate{key: ranker.buffer, position: current.position + uint64(row), word: word}, current.scan
	if ranker.cutoff.key != nil && compareCandidates(added, ranker.cutoff) > 0 {
		return nil
	}
	if err := current.loadRow(&ranker.columns, current.batch, int(row)); err != nil {
		return err
	}
	added.key, added.values = bytes.Clone(added.key), make(sql.Row, len(scan.ColumnIndexes))
	for field, columnIndex := range scan.ColumnIndexes {
		added.values[field] = current.row[scan.FirstSlot+columnIndex]
	}
	if ranker.candidates = append(ranker.candidates, added); len(ranker.candidates) < 2*ranker.RowLimit {
		return current.stateMemory.AddBytes(current.ctx, added.estimateBytes())
	}
	return ranker.keepFirstRows(current.ctx, &current.stateMemory)
}

func (ranker *ranker) keepFirstRows(ctx *sql.Context, memory *sqlmemory.Reservation) error {
	if slices.SortFunc(ranker.candidates, compareCandidates); len(ranker.candidates) >= ranker.RowLimit {
		ranker.candidates, ranker.cutoff = slices.Delete(ranker.candidates, ranker.RowLimit, len(ranker.candidates)), ranker.candidates[ranker.RowLimit-1]
	}
	var sizeBytes int64
	for index := range ranker.candidates {
		sizeBytes += ranker.candidates[index].estimateBytes()
	}
	return memory.SetBytes(ctx, sizeBytes)
}
