package catalog

// IsSameName reports whether two names denote the same database, or the same table of a database.
// strings.EqualFold also equates some names that the catalog distinguishes.
func IsSameName(left, right string) bool {
	return left == right || escapeName(left) == escapeName(right)
}
