package catalog

import (
	"bytes"
	"encoding/json"
)

// Awake returns the catalog as it will be once an import has turned its triggers on again; see sql/5_suspend.sql. It is only for plans that never run.
func (c *Catalog) Awake() (*Catalog, error) {
	made := edits{}
	for key, o := range c.objects {
		if key[0] != 'r' || !bytes.Contains(o.text, []byte(`"Awake"`)) {
			continue
		}
		var fields map[string]json.RawMessage
		if err := json.Unmarshal(o.text, &fields); err != nil {
			return nil, err
		}
		if fields["Awake"] != nil {
			fields["Triggers"] = fields["Awake"]
			made[key], _ = json.Marshal(fields) // they have just been read
		}
	}
	if len(made) == 0 {
		return c, nil
	}
	awake, err := c.edited(made, c.Shards)
	if err == nil {
		awake.Ranges = c.Ranges
	}
	return awake, err
}
