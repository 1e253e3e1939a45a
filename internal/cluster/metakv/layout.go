package metakv

import "fmt"

// The etcd keys that more than one package uses. Every other key is private to its package.
const (
	// KeyspacePrefix holds one record per keyspace, from the allocation of its id until it is dropped.
	KeyspacePrefix = "keyspaces/"
	// TombstonePrefix holds one key per keyspace to which no table refers, not yet or no longer. Stores
	// delete a keyspace only if it has a tombstone and no record.
	TombstonePrefix = "keyspace-tombstones/"
	// KeyspaceCounterKey holds the last allocated keyspace id.
	KeyspaceCounterKey = "counters/keyspace"
	// RangeCounterKey holds the last allocated range id.
	RangeCounterKey = "counters/range"
	// SequencePrefix holds the counters of AUTO_INCREMENT and row id columns.
	SequencePrefix = "sql/sequences/"
	// MergeLimitPrefix holds, per keyspace, the decimal size below which two ranges together are merged.
	MergeLimitPrefix = "merge-limits/"
	// ReadTimePrefix holds, per keyspace, the decimal Unix time at which a statement last read it.
	ReadTimePrefix = "sql/read-times/"
	// RunOwnerPrefix holds one key per job whose runs must be kept. Stores delete all other runs.
	RunOwnerPrefix = "run-owners/"
	// ReaderHoldPrefix holds, under leases, decimal timestamps that the safe point must not pass.
	ReaderHoldPrefix = "gc/holds/"
	// SafePointKey holds the decimal timestamp below which stores may collect garbage.
	SafePointKey = "gc/safe-point"
	// KeyspaceSafePointsKey holds a pb.SafePoints with only the keyspaces. It changes only together with SafePointKey, its prefix.
	KeyspaceSafePointsKey = SafePointKey + "/keyspaces"
	// LinkCoverageKey holds 0 if meta lists the keyspaces that each lock links, and before that a timestamp above the locks that
	// may lack a link. Whatever may have lost keys of meta deletes it.
	LinkCoverageKey = "gc/link-coverage"
	// ProtectionPrefix holds one pb.Protection per job.
	ProtectionPrefix = "gc/protections/"
	// AccountsKey is the prefix of all users, roles and grants. Every change of them writes this key itself.
	AccountsKey = "sql/accounts"
	// LossTimestampKey holds a decimal timestamp that was issued just after all indexes were last marked as unverified.
	LossTimestampKey = "gc/loss-timestamp"
	// ForcedCommitPrefix holds pb.ForcedCommit values by start timestamp.
	ForcedCommitPrefix = "gc/forced-commits/"
	// NewestMemberKey holds the address of the meta node that became ready last.
	NewestMemberKey = "meta/newest-member"
	// TimestampGenerationsKey holds a pb.TimestampGenerations.
	TimestampGenerationsKey = "meta/issuer-generations"
	// LostRecordsKey exists from a recovery of meta that has lost or damaged a key's value until an operator accepts that.
	LostRecordsKey = "meta/lost-records"
	// JobQueuePrefix holds the keys that every worker watches.
	JobQueuePrefix = "backfill/"
	// OwnerKey is the owner's election key. Its value is the worker's name.
	OwnerKey = JobQueuePrefix + "owner"
	// SettingPrefix holds cluster-wide settings as text, by variable name.
	SettingPrefix = "settings/"
)

// MakeKeyspaceKey returns the key of a keyspace's record.
func MakeKeyspaceKey(keyspaceID uint32) string {
	return fmt.Sprintf("%s%010d", KeyspacePrefix, keyspaceID)
}

// MakeTombstoneKey returns the key of a keyspace's tombstone.
func MakeTombstoneKey(keyspaceID uint32) string {
	return fmt.Sprintf("%s%010d", TombstonePrefix, keyspaceID)
}

// PutTombstone returns the operation that lets the stores delete a keyspace once its record is gone.
func PutTombstone(keyspaceID uint32) Operation { return Put(MakeTombstoneKey(keyspaceID), nil) }

// PutRewriteTombstone is PutTombstone for the rows of the table with tableID, once a rewrite has copied them to another keyspace.
func PutRewriteTombstone(keyspaceID uint32, tableID uint64) Operation {
	return Put(MakeTombstoneKey(keyspaceID), EncodeNumber(tableID))
}

// AdoptKeyspace returns the operations that make a keyspace permanent.
func AdoptKeyspace(keyspaceID uint32) []Operation {
	return []Operation{Put(MakeKeyspaceKey(keyspaceID), nil), Delete(MakeTombstoneKey(keyspaceID))}
}

// DropKeyspace returns the operations after which the stores delete a keyspace.
func DropKeyspace(keyspaceID uint32) []Operation {
	return []Operation{PutTombstone(keyspaceID), Delete(MakeKeyspaceKey(keyspaceID)), Delete(MakeReadTimeKey(keyspaceID))}
}

// MakeMergeLimitKey returns the key of a keyspace's merge limit.
func MakeMergeLimitKey(keyspaceID uint32) string {
	return fmt.Sprintf("%s%010d", MergeLimitPrefix, keyspaceID)
}

// MakeReadTimeKey returns the key of the time at which a keyspace was last read.
func MakeReadTimeKey(keyspaceID uint32) string {
	return fmt.Sprintf("%s%010d", ReadTimePrefix, keyspaceID)
}

// MakeRunOwnerKey returns the key that keeps a job's runs.
func MakeRunOwnerKey(jobID uint64) string {
	return fmt.Sprintf("%s%020d", RunOwnerPrefix, jobID)
}

// MakeProtectionKey returns the key of a job's pb.Protection.
func MakeProtectionKey(jobID uint64) string {
	return fmt.Sprintf("%s%010d", ProtectionPrefix, jobID)
}
