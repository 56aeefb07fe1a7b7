package postgres

import (
	"maps"
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestSettingsThatChangeHowTextIsReadAreRefused(t *testing.T) {
	for _, setting := range []string{"standard_conforming_strings=off", "Array_Nulls=off", "transform_null_equals=on", "extra_float_digits=0"} {
		if _, err := ParseSettings([]string{setting}); err == nil {
			t.Errorf("%s was accepted", setting)
		}
	}
}

func TestSessionDefaultsStayOutOfTheServersSettings(t *testing.T) {
	got := withSessionDefaults(map[string]string{
		"timezone": "CET", "shop.name": "x", "work_mem": "1MB", "shared_preload_libraries": "auto_explain", "auto_explain.log_analyze": "on",
	})
	want := map[string]string{
		"work_mem": "1MB", "shared_preload_libraries": "auto_explain", "auto_explain.log_analyze": "on",
		shardwire.DefaultsSetting: `{"shop.name":"x","timezone":"CET"}`,
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
