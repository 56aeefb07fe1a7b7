package archive

import "testing"

func TestExtraSlashesInAURLAreDroppedUnlessEscaped(t *testing.T) {
	const query = "?endpoint=http://127.0.0.1:1&region=here"
	for given, want := range map[string]string{"": "", "//": "", "//shop/": "/shop", "/%2Fshop": "/%2Fshop"} {
		if got, err := completeURL("s3://backups" + given + query); got != "s3://backups"+want+query {
			t.Errorf("%q gives %q, %v", given, got, err)
		}
	}
}
