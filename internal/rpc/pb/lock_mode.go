package pb

// Includes reports whether a lock of mode makes one of other unnecessary.
func (mode LockMode) Includes(other LockMode) bool { return mode <= other }

// ConflictsWith reports whether two owners cannot hold one key in mode and in other.
func (mode LockMode) ConflictsWith(other LockMode) bool {
	return min(mode, other) == LockMode_LOCK_MODE_EXCLUSIVE
}
