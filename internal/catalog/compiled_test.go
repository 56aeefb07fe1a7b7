package catalog

import "testing"

func TestAnImmutableFunctionThatReadsTablesIsNotTakenAtItsWord(t *testing.T) {
	for name, alone := range map[string]bool{"standardize_address": true, "parse_address": false} {
		f := Function{Extension: "address_standardizer", Name: name, Volatility: Immutable}
		if k, _ := f.compiledClass(); k.alone != alone {
			t.Errorf("%s needs all rows on shard 0: %v", name, k.alone)
		}
	}
}
