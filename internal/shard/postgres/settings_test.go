package postgres

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestOnlyListedSettingsAreAccepted(t *testing.T) {
	for _, name := range strings.Fields(`event_triggers track_counts track_activities stats_fetch_consistency max_slot_wal_keep_size idle_replication_slot_timeout
		archive_mode archive_command max_standby_streaming_delay superuser_reserved_connections db_user_namespace log_parameter_max_length_on_error
		debug_print_plan zero_damaged_pages ignore_checksum_failure session_replication_role wal_log_hints max_connections lock_timeout fsync
		backtrace_functions include_dir wal_consistency_checking plpgsql.variable_conflict sluice_move.datestyle one_of_a_later_version`) {
		if _, err := ParseSettings([]string{name + "=off"}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	usual := strings.Fields(`autovacuum effective_cache_size maintenance_work_mem max_parallel_workers_per_gather wal_compression max_wal_size
		log_min_duration_statement shared_preload_libraries auto_explain.log_analyze io_method search_path track_io_timing`)
	for _, name := range slices.AppendSeq(usual, maps.Keys(tuned)) {
		if _, err := ParseSettings([]string{name + "=1", "fsync=on"}); err != nil {
			t.Error(err)
		}
	}
}
