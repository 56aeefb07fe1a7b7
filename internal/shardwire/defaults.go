package shardwire

import "encoding/json"

// DefaultsSetting is the PostgreSQL setting in which a member lists, as a JSON object, the defaults that its
// operator wants for sessions. Backends do not apply those: members may differ, and a session must
// mean the same on every shard. A gateway reads one member's list, and gives it to its sessions.
const DefaultsSetting = "sluice.session_defaults"

// DecodeDefaults reads a value of DefaultsSetting, which may be empty.
func DecodeDefaults(text string) (map[string]string, error) {
	defaults := map[string]string{}
	if text == "" {
		return defaults, nil
	}
	return defaults, json.Unmarshal([]byte(text), &defaults)
}
