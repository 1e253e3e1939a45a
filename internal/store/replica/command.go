package replica

import (
	"encoding/binary"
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
	_, err := command.MarshalToSizedBufferVT(data[commandHeaderLength:])
	return data, err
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
	if entryType != raftpb.EntryNormal {
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &change); err != nil {
			return 0, nil, fmt.Errorf("decode membership change: %w", err)
		}
		data = change.Context
	}
	if len(data) < commandHeaderLength {
		return 0, nil, nil
	}
	command = &pb.RaftCommand{}
	if err := command.UnmarshalVT(data[commandHeaderLength:]); err != nil {
		return 0, nil, fmt.Errorf("decode command: %w", err)
	}
	return getProposalID(data), command, nil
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
