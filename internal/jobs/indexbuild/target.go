package indexbuild

import (
	"context"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/pipeline"
)

// indexTarget implements pipeline.Target for index entries, which have no payload.
type indexTarget struct {
	encoder *entries.Encoder
	kv      *kvclient.Client
}

func (indexTarget) GetKey(entry []byte) []byte { return entry }

func (indexTarget) WriteRecords(writer *segment.Writer, sorted *block.Vector) error {
	return writer.AddKeys(sorted)
}

func (target indexTarget) NewChecker() pipeline.Checker {
	return duplicateChecker{target.encoder.NewDuplicateFinder(), target.kv}
}

// duplicateChecker implements pipeline.Checker. It ends a build that is bound to fail before its validation.
type duplicateChecker struct {
	finder *entries.DuplicateFinder
	kv     *kvclient.Client
}

func (checker duplicateChecker) AddRecords(sorted *block.Vector) { checker.finder.AddEntries(sorted) }

func (checker duplicateChecker) CheckRecords(ctx context.Context) error {
	return checker.finder.ConfirmDuplicates(ctx, checker.kv)
}
