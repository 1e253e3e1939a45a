package member

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"rangefill/internal/cluster/node"
)

const (
	identityFileName = "member.json"
	checksumField    = `,"checksum":`
	// markerFileName is an empty file that is never modified. Copying the directory gives it a new
	// inode change time, which no tool can preserve.
	markerFileName = "member.marker"
)

// identity is the durable state of a member outside etcd.
type identity struct {
	Address string `json:"address"`
	// MemberID is the id in etcd's log.
	MemberID uint64 `json:"member_id"`
	// Sequence is 0 for an empty disk, and rises while the member runs. It never decreases for one
	// address, even when the member rejoins with a new disk.
	Sequence uint64 `json:"sequence"`
	// IsInitialized is true once etcd's log exists.
	IsInitialized bool `json:"is_initialized"`
	// VoterAddresses is the last known membership, sorted.
	VoterAddresses []string `json:"voter_addresses"`
	// PeerSequences holds the highest Sequence seen at each other address.
	PeerSequences    map[string]uint64 `json:"peer_sequences"`
	MarkerChangeTime int64             `json:"marker_change_time"`
	// FoundationID is random and shared by the members of one cluster. etcd's own cluster id depends
	// only on the addresses. It is 0 in a cluster founded with format version 2.
	FoundationID uint64 `json:"foundation_id"`
	// RecoveryCount rises, to at least the Unix time in milliseconds, whenever the cluster continues from
	// one surviving member. Of two members that were recovered separately, the later one thus prevails.
	RecoveryCount uint64 `json:"recovery_count"`
	// ObservedRecoveryCount is the highest RecoveryCount of a peer that this disk has seen during admission.
	ObservedRecoveryCount uint64 `json:"observed_recovery_count,omitempty"`
	// PreviousRecoveryCount is set while a recovery from this disk is tentative.
	PreviousRecoveryCount *uint64 `json:"previous_recovery_count,omitempty"`
	// AdmissionTime rises, to at least the Unix time in milliseconds, whenever the stores admit a process of this member.
	// It also adopts the values of the other members.
	AdmissionTime uint64 `json:"admission_time,omitempty"`
	// ResumptionTime is the AdmissionTime of a peer for which a recovery was abandoned. Unless 0, it makes the next start rejoin.
	ResumptionTime uint64 `json:"resumption_time,omitempty"`
	// AbandonedRecoveryCount identifies the last abandoned recovery from this disk, for which no peer need wait.
	AbandonedRecoveryCount uint64 `json:"abandoned_recovery_count,omitempty"`
	// IsSoleSurvivor makes the next start remove all other members.
	IsSoleSurvivor bool `json:"is_sole_survivor,omitempty"`
	// IsDamaged makes the next start rejoin with a copy of the other members' data.
	IsDamaged bool `json:"is_damaged,omitempty"`
	// IsRejoining is true from the request that replaces this member by a learner until the disk is retired.
	IsRejoining bool `json:"is_rejoining,omitempty"`
	// IsLearner is true from a rejoin until the member requests its promotion.
	IsLearner bool `json:"is_learner,omitempty"`
	// IsRemoved is true once the member has learned that an operator has removed it.
	IsRemoved bool `json:"is_removed,omitempty"`
	// Runs holds the latest starts of etcd on this disk, oldest first. A restored disk repeats
	// sequences, but under another run id.
	Runs []run `json:"runs,omitempty"`
	// PeerRunIDs holds the run in which each of PeerSequences was seen.
	PeerRunIDs map[string]uint64 `json:"peer_run_ids,omitempty"`
}

type run struct {
	ID            uint64 `json:"id"`
	FirstSequence uint64 `json:"first_sequence"`
}

// findRunID returns the run that has used or will use sequence, or 0 if that precedes Runs.
func (identity identity) findRunID(sequence uint64) uint64 {
	for _, run := range slices.Backward(identity.Runs) {
		if run.FirstSequence <= sequence {
			return run.ID
		}
	}
	return 0
}

// identityFile exposes only values that are synced, so a peer never records a sequence that a crash can lose.
type identityFile struct {
	directory string
	// updateMutex serializes updates; mutex guards current and is not held during I/O.
	updateMutex sync.Mutex
	mutex       sync.Mutex
	current     identity
}

func openIdentityFile(directory string) (*identityFile, error) {
	file := &identityFile{directory: directory}
	path := filepath.Join(directory, identityFileName)
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, os.MkdirAll(directory, 0o700)
	}
	if err == nil {
		err = decodeIdentity(contents, &file.current)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w (if the other meta nodes have a leader, move the data directory away to rejoin them)", path, err)
	}
	return file, nil
}

// appendChecksum completes a JSON object that lacks its closing brace.
func appendChecksum(fields []byte) []byte {
	return fmt.Appendf(slices.Clip(fields), "%s%d}", checksumField, crc32.ChecksumIEEE(fields))
}

// decodeIdentity also accepts a file without a checksum, as formats 2 and 3 wrote it.
func decodeIdentity(contents []byte, decoded *identity) error {
	if fields, _, hasChecksum := bytes.Cut(contents, []byte(checksumField)); hasChecksum {
		if !bytes.Equal(appendChecksum(fields), contents) {
			return errors.New("the checksum does not match")
		}
		contents = append(slices.Clip(fields), '}')
	}
	decoder := json.NewDecoder(bytes.NewReader(contents))
	decoder.DisallowUnknownFields()
	return decoder.Decode(decoded)
}

// getIdentity returns the current value, which the caller must not modify.
func (file *identityFile) getIdentity() identity {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return file.current
}

// updateIdentity applies change and syncs the result.
func (file *identityFile) updateIdentity(change func(*identity)) error {
	file.updateMutex.Lock()
	defer file.updateMutex.Unlock()
	next := file.getIdentity()
	peerSequences, peerRunIDs := map[string]uint64{}, map[string]uint64{}
	maps.Copy(peerSequences, next.PeerSequences)
	maps.Copy(peerRunIDs, next.PeerRunIDs)
	next.PeerSequences, next.PeerRunIDs, next.Runs = peerSequences, peerRunIDs, slices.Clone(next.Runs)
	change(&next)
	contents, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if err := node.WriteFileAtomically(filepath.Join(file.directory, identityFileName), appendChecksum(contents[:len(contents)-1])); err != nil {
		return fmt.Errorf("write %s: %w", identityFileName, err)
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.current = next
	return nil
}

// readMarkerChangeTime returns -1 if the marker cannot be read.
func (file *identityFile) readMarkerChangeTime() int64 {
	var status unix.Stat_t
	if unix.Stat(filepath.Join(file.directory, markerFileName), &status) != nil {
		return -1
	}
	return status.Ctim.Nano()
}

// isCopy reports whether the directory was restored from a file-level copy since markAsOriginal.
func (file *identityFile) isCopy() bool {
	return file.readMarkerChangeTime() != file.getIdentity().MarkerChangeTime
}

func (file *identityFile) markAsOriginal() error {
	if !file.isCopy() {
		return nil
	}
	if err := node.WriteFileAtomically(filepath.Join(file.directory, markerFileName), nil); err != nil {
		return err
	}
	return file.updateIdentity(func(next *identity) { next.MarkerChangeTime = file.readMarkerChangeTime() })
}
