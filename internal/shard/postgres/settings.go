package postgres

import (
	"fmt"
	"regexp"
	"strings"
)

// tunable matches the built-in settings of PostgreSQL 15 to 18 on which no promise rests. All others are refused,
// so that one which a new version brings is not let through unread. journal/bugs/event-triggers-setting-spoils-rows.md has the reasons.
var tunable = regexp.MustCompile(`^(` + strings.Join([]string{
	// Memory and processes
	`.*_buffers|.*work_mem|hash_mem_multiplier|huge_page.*|.*shared_memory.*|max_(stack_depth|files_per_process|worker_processes|notify_queue_pages)`,
	`max_(pred_)?locks_per_.*|(max_|min_)?parallel_.*|temp_file_limit|gin_pending_list_limit|deadlock_timeout`,
	// Planning
	`enable_.*|geqo.*|jit.*|cpu_.*|.*_page_cost|effective_.*|.*_collapse_limit|constraint_exclusion|cursor_tuple_fraction`,
	`default_statistics_target|plan_cache_mode|recursive_worktable_factor|synchronize_seqscans`,
	// Upkeep and disks
	`(auto)?vacuum.*|bgwriter_.*|checkpoint_.*|backend_flush_after|io_.*|maintenance_io_concurrency|commit_(delay|siblings)|(max|min)_wal_size`,
	`wal_(compression|decode_buffer_size|init_zero|keep_size|recycle|(sender|receiver)_timeout|skip_threshold|writer_.*)|recovery_(prefetch|init_sync_method)`,
	// Logs and statistics
	`log_(autovacuum_min_duration|(dis)?connections|duration|hostname|lock_.*|min_(duration_.*|error_statement)|parameter_max_length|.*_stats)`,
	`log_(recovery_conflict_waits|replication_commands|startup_progress_interval|statement|.*_sample_rate|temp_files|timezone)`,
	`track_(activity_query_size|commit_timestamp|functions|.*_timing)|compute_query_id|cluster_name|update_process_title`,
	// Connections and libraries
	`tcp_.*|client_connection_check_interval|md5_password_warnings|lo_compat_privileges|(shared|session)_preload_libraries|dynamic_library_path|extension_control_path`,
}, "|") + `)$`)

// reservedCustom matches the custom settings that Sluice's own functions keep or rely on.
var reservedCustom = regexp.MustCompile(`^(sluice_|plpgsql\.variable_conflict$)`)

var settingForm = regexp.MustCompile(`^\s*([A-Za-z_][A-Za-z0-9_.]*)\s*=([^\x00\r\n]*)$`)

// ParseSettings reads an operator's "name=value" settings, and refuses those that Sluice must control.
func ParseSettings(settings []string) (map[string]string, error) {
	parsed := map[string]string{}
	for _, setting := range settings {
		match := settingForm.FindStringSubmatch(setting)
		if match == nil {
			return nil, fmt.Errorf("PostgreSQL setting %q is not of the form name=value", setting)
		}
		name, value := strings.ToLower(match[1]), strings.TrimSpace(match[2])
		if !isAllowed(name, value) {
			return nil, fmt.Errorf("PostgreSQL setting %s cannot be changed: it is an unrecognized configuration parameter, or Sluice's guarantees depend on it", name)
		}
		parsed[name] = value
	}
	return parsed, nil
}

func isAllowed(name, value string) bool {
	if wanted, isFixed := fixed[name]; isFixed {
		return value == wanted
	}
	if strings.Contains(name, ".") {
		return !reservedCustom.MatchString(name)
	}
	return tunable.MatchString(name) || meaningful.MatchString(name)
}
