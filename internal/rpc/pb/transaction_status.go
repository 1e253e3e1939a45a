package pb

// MakeFinalStatus returns the status of a finished transaction. commitTimestamp is 0 after a rollback.
func MakeFinalStatus(commitTimestamp uint64) *TransactionStatus {
	if commitTimestamp == 0 {
		return &TransactionStatus{State: TransactionState_TRANSACTION_STATE_ROLLED_BACK}
	}
	return &TransactionStatus{State: TransactionState_TRANSACTION_STATE_COMMITTED, CommitTimestamp: commitTimestamp}
}
