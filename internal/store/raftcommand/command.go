// Package raftcommand encodes the commands in Raft entries. It performs no I/O and reads no clock.
//
// Invariant: neither Encode nor Decode accepts a command that this binary understands only in part.
package raftcommand

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/rpc/pb"
)

// Class is the first byte of an encoded command. It lets the event loop route an entry
// without decoding it. The proposal id and a pb.RaftCommand follow.
type Class byte

const (
	// ClassTransactional changes only Pebble data, statistics and MinReadTimestamp. The empty entry of a new leader has it too.
	ClassTransactional Class = iota
	// ClassMaintenance may change the whole pb.RangeState apart from the descriptor.
	ClassMaintenance
	// ClassIngest is ClassMaintenance with a file that a replica needs before it appends the entry.
	ClassIngest
	// ClassAdmin changes descriptors or merge state. The event loop applies it.
	ClassAdmin

	// HeaderLength covers the class and the proposal id.
	HeaderLength = 9
)

// ErrUnknownFormat stops a store that meets a command or a state of a newer binary.
var ErrUnknownFormat = errors.New("the data needs a newer rangefill binary")

func classifyCommand(command *pb.RaftCommand) Class {
	switch data := command.GetData().GetCommand().(type) {
	case nil:
		return ClassAdmin
	case *pb.DataCommand_Prewrite, *pb.DataCommand_Resolve, *pb.DataCommand_CheckTransaction, *pb.DataCommand_ExtendLock:
		return ClassTransactional
	case *pb.DataCommand_Ingest:
		if data.Ingest.GetFile() != nil {
			return ClassIngest
		}
	}
	return ClassMaintenance
}

// Encode leaves the proposal id for SetProposalID.
func Encode(command *pb.RaftCommand) ([]byte, error) {
	data := make([]byte, HeaderLength+command.SizeVT())
	data[0] = byte(classifyCommand(command))
	if _, err := command.MarshalToSizedBufferVT(data[HeaderLength:]); err != nil {
		return nil, err
	}
	// The unknown fields of a client's request survive encoding, and would stop every replica.
	return data, checkCommand(command, data)
}

// checkCommand fails unless this binary understands all of data, which is the encoding of command.
func checkCommand(command *pb.RaftCommand, data []byte) error {
	if err := commandSchema.checkKnownFields(data[HeaderLength:]); err != nil {
		return err
	}
	if command.Command == nil || command.GetData() != nil && command.GetData().Command == nil {
		return fmt.Errorf("%w: empty command", ErrUnknownFormat)
	}
	if expectedClass := classifyCommand(command); Class(data[0]) != expectedClass {
		return fmt.Errorf("%w: command_class=%d (expected %d)", ErrUnknownFormat, data[0], expectedClass)
	}
	return nil
}

// SetProposalID completes the result of Encode.
func SetProposalID(data []byte, proposalID uint64) {
	binary.BigEndian.PutUint64(data[1:], proposalID)
}

// GetProposalID returns 0 for an empty entry.
func GetProposalID(data []byte) uint64 {
	if len(data) < HeaderLength {
		return 0
	}
	return binary.BigEndian.Uint64(data[1:])
}

// IsMergeDecision reports whether the command names a merge, which identifies it better than an epoch.
func IsMergeDecision(command *pb.RaftCommand) bool {
	return command.GetCommitMerge() != 0 || command.GetAbortMerge() != 0 || command.GetEndMerge() != 0
}

// GetClass returns the class of an entry without decoding it.
func GetClass(entryType raftpb.EntryType, data []byte) Class {
	if entryType != raftpb.EntryNormal {
		return ClassAdmin
	}
	if len(data) == 0 {
		return ClassTransactional
	}
	return Class(data[0])
}

// Decode returns a nil command for an empty entry.
func Decode(entryType raftpb.EntryType, data []byte) (proposalID uint64, command *pb.RaftCommand, err error) {
	switch {
	case entryType == raftpb.EntryConfChangeV2:
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &change); err != nil {
			return 0, nil, fmt.Errorf("decode membership change: %w", err)
		}
		data = change.Context
	case entryType != raftpb.EntryNormal:
		return 0, nil, fmt.Errorf("%w: entry_type=%d", ErrUnknownFormat, entryType)
	case len(data) == 0:
		return 0, nil, nil
	}
	if len(data) < HeaderLength {
		return 0, nil, fmt.Errorf("%w: entry_length=%d (expected >= %d)", ErrUnknownFormat, len(data), HeaderLength)
	}
	command = &pb.RaftCommand{}
	if err := command.UnmarshalVT(data[HeaderLength:]); err != nil {
		return 0, nil, fmt.Errorf("decode command: %w", err)
	}
	return GetProposalID(data), command, checkCommand(command, data)
}
