package faults

// The safeguards of journal/serial-order.md.
const (
	// Without MovedRowCheck, a write ignores that the snapshot has shown its row under another primary key.
	MovedRowCheck Safeguard = "moved_row_check"
	// Without CommitValidation, recorded reads count as unchanged at the commit timestamp.
	CommitValidation Safeguard = "commit_validation"
	// Without PendingWriteCheck, that validation ignores the writes that are still locks.
	PendingWriteCheck Safeguard = "pending_write_check"
	// Without ReadMarkerCheck, a transaction is backdated past another one's read of its keys.
	ReadMarkerCheck Safeguard = "read_marker_check"
	// Without BackdatedMarkerCheck, a transaction commits although it has missed a write that was backdated to before its reads.
	BackdatedMarkerCheck Safeguard = "backdated_marker_check"
	// Without SwitchedWriteTimestamp, a write of an open transaction may read at a timestamp before the last switch of its table.
	SwitchedWriteTimestamp Safeguard = "switched_write_timestamp"
)
