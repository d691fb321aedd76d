package sarif

import "testing"

func TestAddresses(t *testing.T) {
	for address, want := range map[string]string{
		`{"absoluteAddress": 18446744071562067968}`:                          "p t vmlinux@0xffffffff80000000",
		`{"absoluteAddress": -1}`:                                            "p t vmlinux",
		`{"index": 1}`:                                                       "p t vmlinux@0x1100",
		`{"parentIndex": 1, "offsetFromParent": 16}`:                         "p t vmlinux@0x1110",
		`{"parentIndex": 1, "offsetFromParent": 16, "relativeAddress": 272}`: "p t vmlinux@0x1110",
		`{"parentIndex": 2, "offsetFromParent": 16}`:                         "p t vmlinux@+0x10",
		`{"parentIndex": 2, "relativeAddress": 32}`:                          "p t vmlinux@+0x20",
		`{"index": 3}`: "", // a loop
		`{"index": 4}`: "", // out of range
	} {
		report, err := Parse([]byte(`{"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "T"}},
			"addresses": [{"absoluteAddress": 4096}, {"parentIndex": 0, "offsetFromParent": 256}, {}, {"parentIndex": 3, "offsetFromParent": 1}],
			"results": [{"message": {"text": "m"}, "locations": [{"physicalLocation": {"artifactLocation": {"uri": "vmlinux"}, "address": ` + address + `}}]}]}]}`))
		if err != nil {
			t.Errorf("%s: %v", address, err)
			continue
		}
		results, _, err := report.Results(Options{Project: "p", Body: Message})
		if err != nil {
			t.Fatal(err)
		}
		if got := results[0]; got.Subject != want || (got.Err != nil) != (want == "") {
			t.Errorf("%s: got %+v, want %q", address, got, want)
		}
	}
}
