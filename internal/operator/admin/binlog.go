package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/gtid"
)

// The values of BinlogStatus.State.
const (
	BinlogDisabled  = "disabled"
	BinlogStarting  = "starting"
	BinlogRecording = "recording"
	BinlogPaused    = "paused"
	BinlogFailed    = "failed"
)

// binlogHeadTimeout bounds the wait for the ranges of the log.
const binlogHeadTimeout = 1500 * time.Millisecond

// BinlogStatus is the output of `binlog status`.
type BinlogStatus struct {
	State string `json:"state"`
	// Problem says why the log has failed or is waiting, or is empty.
	Problem string `json:"problem"`
	JobID   uint64 `json:"job_id"`
	// LagSeconds is the age of the newest time up to which the log has every commit.
	LagSeconds       float64  `json:"lag_seconds"`
	RetentionSeconds uint64   `json:"retention_seconds"`
	MaxLagSeconds    uint64   `json:"max_lag_seconds"`
	Tables           []string `json:"tables"`
	SourceUUID       string   `json:"source_uuid"`
	// The remaining fields are empty while the log cannot be read.
	ExecutedGTIDs string `json:"gtid_executed"`
	PurgedGTIDs   string `json:"gtid_purged"`
	FirstFile     string `json:"first_file"`
	File          string `json:"file"`
	Position      uint64 `json:"position"`
	// SizeBytes estimates one replica of the log. Only AddBinlogSize sets it.
	SizeBytes uint64 `json:"size_bytes,omitempty"`

	keyspaceID uint32
}

// FormatSummary returns the state, the lag and the problem in one line.
func (status *BinlogStatus) FormatSummary() string {
	summary := status.State
	if status.State == BinlogRecording || status.State == BinlogPaused {
		summary += fmt.Sprintf(", lag %.1f s", status.LagSeconds)
	}
	if status.Problem != "" {
		summary += ": " + status.Problem
	}
	if status.State == BinlogFailed {
		summary += ". `rangefill binlog enable` starts a new log, whose consumers need a new dump"
	}
	return summary
}

// GetBinlogStatus needs only the meta nodes. If the stores do not answer, it reports the lag of the last checkpoint.
func (client *Client) GetBinlogStatus(ctx context.Context) (*BinlogStatus, error) {
	settings, err := binlog.ReadSettings(ctx, client.Meta.KV)
	if err != nil || settings.JobId == 0 {
		return &BinlogStatus{State: BinlogDisabled, Tables: []string{}}, err
	}
	options := settings.Options
	status := &BinlogStatus{
		State: BinlogFailed, Problem: settings.Failure, JobID: settings.JobId, keyspaceID: settings.KeyspaceId, SourceUUID: uuid.UUID(settings.SourceUuid).String(),
		RetentionSeconds: options.RetentionSeconds, MaxLagSeconds: options.MaxLagSeconds, Tables: append([]string{}, options.TablePatterns...),
	}
	if settings.Failure == "" {
		if err := client.addBinlogJob(ctx, status, settings); err != nil {
			return nil, err
		}
	}
	if settings.KeyspaceId == 0 || settings.IsUnreliable {
		return status, nil
	}
	resolvedTimestamp := client.addBinlogPositions(ctx, status, settings)
	timestamp, err := client.Meta.GetTimestamp(ctx)
	if resolvedTimestamp != 0 {
		status.LagSeconds = max(keys.GetWallTime(timestamp).Sub(keys.GetWallTime(resolvedTimestamp)).Seconds(), 0)
	}
	return status, err
}

// AddBinlogSize completes a result of GetBinlogStatus, unless the stores do not answer.
func (client *Client) AddBinlogSize(ctx context.Context, status *BinlogStatus) {
	const sampledRangeCount = 64
	if status.File == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, binlogHeadTimeout)
	defer cancel()
	if estimate, err := client.getKV().EstimateSize(ctx, keys.MakeKeyspaceSpan(status.keyspaceID), sampledRangeCount); err == nil {
		status.SizeBytes = estimate.SizeBytes
	}
}

func (client *Client) addBinlogJob(ctx context.Context, status *BinlogStatus, settings binlog.Settings) error {
	job, err := client.Jobs.GetStatus(ctx, settings.JobId)
	if errors.Is(err, queue.ErrJobNotFound) {
		status.Problem = err.Error()
		return nil
	} else if err != nil {
		return err
	}
	switch status.Problem = cmp.Or(job.Error, job.WaitReason); {
	case job.Error != "":
	case job.State == "paused":
		status.State = BinlogPaused
	case settings.KeyspaceId == 0:
		status.State = BinlogStarting
	default:
		status.State = BinlogRecording
	}
	return nil
}

// addBinlogPositions returns the resolved timestamp of the log, or 0 if that is unknown.
func (client *Client) addBinlogPositions(ctx context.Context, status *BinlogStatus, settings binlog.Settings) (resolvedTimestamp uint64) {
	headContext, cancel := context.WithTimeout(ctx, binlogHeadTimeout)
	defer cancel()
	log, err := binlog.NewReader(client.getKV(), client.Meta.KV).GetStatus(headContext)
	if err == nil {
		sourceUUID := [16]byte(log.Settings.SourceUuid)
		status.ExecutedGTIDs, status.PurgedGTIDs = gtid.MakePrefix(sourceUUID, log.End.NextNumber-1).String(), gtid.MakePrefix(sourceUUID, log.Start.NextNumber-1).String()
		status.FirstFile, status.File, status.Position = binlog.FormatFileName(log.Start.FileIndex), binlog.FormatFileName(log.End.FileIndex), log.End.Offset
		return log.ResolvedTimestamp
	}
	status.Problem = queue.JoinWaitReasons(status.Problem, "the log cannot be read: "+err.Error())
	protection := new(pb.Protection)
	_ = protection.UnmarshalVT(settings.Protection.Value) // Its timestamp then stays 0.
	return protection.Timestamp
}
