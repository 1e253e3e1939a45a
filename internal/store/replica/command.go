package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/rpc/pb"
)

// commandClass is the first byte of an encoded command. It lets the event loop route an entry
// without decoding it. The proposal id and a pb.RaftCommand follow.
type commandClass byte

const (
	// classTransactional changes only Pebble data and statistics. The empty entry of a new leader has it too.
	classTransactional commandClass = iota
	// classMaintenance may change the whole pb.RangeState apart from the descriptor.
	classMaintenance
	// classIngest is classMaintenance with a file that a replica needs before it appends the entry.
	classIngest
	// classAdmin changes descriptors or merge state. The event loop applies it.
	classAdmin

	commandHeaderLength = 9
)

// ErrUnknownFormat stops a store that meets a command or a state of a newer binary.
var ErrUnknownFormat = errors.New("the data needs a newer rangefill binary")

func classifyCommand(command *pb.RaftCommand) commandClass {
	switch data := command.GetData().GetCommand().(type) {
	case nil:
		return classAdmin
	case *pb.DataCommand_Prewrite, *pb.DataCommand_Resolve, *pb.DataCommand_CheckTransaction, *pb.DataCommand_ExtendLock:
		return classTransactional
	case *pb.DataCommand_Ingest:
		if data.Ingest.GetFile() != nil {
			return classIngest
		}
	}
	return classMaintenance
}

// encodeCommand leaves the proposal id for setProposalID.
func encodeCommand(command *pb.RaftCommand) ([]byte, error) {
	data := make([]byte, commandHeaderLength+command.SizeVT())
	data[0] = byte(classifyCommand(command))
	if _, err := command.MarshalToSizedBufferVT(data[commandHeaderLength:]); err != nil {
		return nil, err
	}
	// The unknown fields of a client's request survive encoding, and would stop every replica.
	return data, checkCommand(command, data)
}

// checkCommand fails unless this binary understands all of data, which is the encoding of command.
func checkCommand(command *pb.RaftCommand, data []byte) error {
	if err := commandSchema.checkKnownFields(data[commandHeaderLength:]); err != nil {
		return err
	}
	if command.Command == nil || command.GetData() != nil && command.GetData().Command == nil {
		return fmt.Errorf("%w: empty command", ErrUnknownFormat)
	}
	if expectedClass := classifyCommand(command); commandClass(data[0]) != expectedClass {
		return fmt.Errorf("%w: command_class=%d (expected %d)", ErrUnknownFormat, data[0], expectedClass)
	}
	return nil
}

func setProposalID(data []byte, proposalID uint64) {
	binary.BigEndian.PutUint64(data[1:], proposalID)
}

// getProposalID returns 0 for an empty entry.
func getProposalID(data []byte) uint64 {
	if len(data) < commandHeaderLength {
		return 0
	}
	return binary.BigEndian.Uint64(data[1:])
}

// isMergeDecision reports whether the command names a merge, which identifies it better than an epoch.
func isMergeDecision(command *pb.RaftCommand) bool {
	return command.GetCommitMerge() != 0 || command.GetAbortMerge() != 0 || command.GetEndMerge() != 0
}

func getEntryClass(entryType raftpb.EntryType, data []byte) commandClass {
	if entryType != raftpb.EntryNormal {
		return classAdmin
	}
	if len(data) == 0 {
		return classTransactional
	}
	return commandClass(data[0])
}

// decodeCommand returns a nil command for an empty entry.
func decodeCommand(entryType raftpb.EntryType, data []byte) (proposalID uint64, command *pb.RaftCommand, err error) {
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
	if len(data) < commandHeaderLength {
		return 0, nil, fmt.Errorf("%w: entry_length=%d (expected >= %d)", ErrUnknownFormat, len(data), commandHeaderLength)
	}
	command = &pb.RaftCommand{}
	if err := command.UnmarshalVT(data[commandHeaderLength:]); err != nil {
		return 0, nil, fmt.Errorf("decode command: %w", err)
	}
	return getProposalID(data), command, checkCommand(command, data)
}

// getIngestedFile returns the file of an ingest entry, or nil. Only the event loop may call it.
func getIngestedFile(entryType raftpb.EntryType, data []byte) *pb.FileReference {
	if getEntryClass(entryType, data) != classIngest {
		return nil
	}
	_, command, err := decodeCommand(entryType, data)
	requireSuccess(err)
	return command.GetData().GetIngest().GetFile()
}
