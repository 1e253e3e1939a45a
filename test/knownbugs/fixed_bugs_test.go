package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// fixedReproductions are the scripts of fixed bugs that assert more than the Go tests of the fixes.
var fixedReproductions = map[string]reproduction{
	"absent_stores_accept_old_meta":              {},
	"absent_stores_undo_account_change":          {},
	"accepted_loss_admits_duplicate":             {},
	"added_stores_outvote_absent_stores":         {},
	"bulk_insert_starves_beside_plain_inserts":   {},
	"growing_copy_starves_beside_upserts":        {},
	"bulk_update_starves":                        {},
	"commits_exceed_gateway_memory":              {},
	"computed_integer_types_differ":              {},
	"damage_moves_trigger_fatal_compaction":      {needsRoot: true, programs: []string{"unshare"}},
	"damage_repair_stops_both_stores":            {needsRoot: true, programs: []string{"unshare"}},
	"database_damage_is_not_found":               {},
	"damaged_revision_prevents_recovery":         {},
	"drop_database_applies_twice":                {needsRoot: true, programs: []string{"unshare", "ip", "nft"}},
	"drop_waits_on_exhausted_disks":              {needsRoot: true, programs: []string{"unshare"}},
	"drop_ignores_former_name":                   {},
	"empty_locking_read_excludes_nothing":        {},
	"disjoint_writes_share_guard":                {},
	"failed_prepare_releases_table_locks":        {},
	"guard_makes_join_quadratic":                 {},
	"guarded_append_fails_beside_large_update":   {},
	"mixed_transaction_fails_on_reserved_insert": {},
	"import_of_large_rows_exceeds_memory":        {},
	"json_index_exceeds_worker_memory":           {},
	"killed_use_changes_database":                {},
	"lagging_replica_cannot_repair_peer":         {},
	"large_value_delays_timeout":                 {},
	"damaged_record_length_prevents_recovery":    {isSlow: true},
	"dropped_counter_reissues_range_ids":         {isSlow: true},
	"lost_records_reissue_ids":                   {},
	"missing_record_outvotes_intact_meta":        {},
	"new_range_omits_live_zone":                  {},
	"limited_scan_resolves_locks_singly":         {},
	"paused_node_misses_replaced_meta":           {},
	"peer_outage_exhausts_full_disk":             {needsRoot: true, programs: []string{"unshare"}},
	"queued_transfers_delay_repair":              {},
	"read_validation_blocks_healthy_rows":        {},
	"rebuild_discards_shared_ingest":             {needsRoot: true, programs: []string{"unshare"}},
	"rehearsed_copy_gains_restart_proof":         {},
	"replaced_disk_confirms_old_meta":            {},
	"reservation_deadlocks_with_transaction":     {},
	"restarted_meta_outvotes_intact_peer":        {},
	"restored_meta_forgets_acknowledgement":      {},
	"returned_store_cannot_confirm_meta":         {},
	"snapshot_exceeds_full_disk":                 {needsRoot: true, programs: []string{"unshare"}},
	"space_check_ignores_combine":                {needsRoot: true, programs: []string{"unshare"}},
	"stoppable_ignores_meta_link":                {needsRoot: true, programs: []string{"unshare", "ip", "nft"}},
	"unavailable_range_stalls_gateway":           {},
	"upsert_omits_id_conflict":                   {},
}

func TestFixedBugs(t *testing.T) {
	if !*isFullRun {
		t.Skip("requires -full")
	}
	for name, properties := range fixedReproductions {
		t.Run(name, func(t *testing.T) {
			exitStatus, output := runReproduction(t, name, properties)
			require.Equal(t, exitBugAbsent, exitStatus, "the bug shows again, or the script has failed:\n%s", output)
		})
	}
}
