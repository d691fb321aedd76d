package node

import (
	"bytes"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestSettingsAsPeopleSaveThem(t *testing.T) {
	const clean = "version = 1\npeer = 'rack4.lab.example:7401'\npending_bytes = 1_000_000\n"
	want := Settings{
		Version: 1, API: "127.0.0.1:7400", Peer: "rack4.lab.example:7401", PendingBytes: 1e6,
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for _, text := range []string{clean, "\ufeff" + clean, strings.ReplaceAll(clean, "\n", "\r\n\r\n"), strings.TrimSpace(clean), wide} {
		if got, err := parseSettings(strings.NewReader(text)); err != nil || got != want {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}

func TestANodeKnownByAnIPAddressListensOnThatAlone(t *testing.T) {
	for _, peer := range []string{"127.0.0.9:7401", "[::1]:7401", "localhost:7401"} {
		if got := (Settings{Peer: peer}).withDefaults().Listen; got != peer {
			t.Errorf("%s listens on %s", peer, got)
		}
	}
}

func TestBadSettingsAreRefusedByCause(t *testing.T) {
	for text, cause := range map[string]string{
		"":                                  "`version = 1` is missing",
		"version = 2\nnew = true":           "version 2 is unknown",
		"version = 1\npeer = 'h:1'\nap = 1": `line 3: there is no setting "ap"`,
		"version = 1\npeer = 'h:1'\nPeer = 'h:2'":                  "line 3: Peer sets peer a second time",
		"version = 1\npeer = h:1":                                  "peer goes in straight quotes",
		"version = 1\npeer = 'h:1'\ntls_cert = 'c'":                "must be set together",
		"version = 1\npeer = 'x'":                                  "peer: address",
		"version = 1\npeer = '0.0.0.0:1'":                          "one machine",
		"version = 1\npeer = 'h:1'\napi = 'http://127.0.0.1:7400'": "api must be HOST:PORT",
		"version = 1\npeer = 'h:1'\npending_bytes = -1":            "cannot be negative",
		"version = 1\npeer = 'h:1'\npending_bytes = '2GiB'":        "pending_bytes is a plain number",
		"version = 1\npeer = 'h:1'\nmetrics = '7402'":              "metrics must be HOST:PORT",
	} {
		if _, err := parseSettings(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave %v, want %q", text, err, cause)
		}
	}
}

func TestAdviceOnQuotesIsGivenOnlyWhereItHelps(t *testing.T) {
	for _, text := range []string{"peer = 'h:1'\npeer = 'h:2'", "version = 1\n[api", "version = 1\npeer 'h:1'", "version = 1\npeer = \"C:\\x\""} {
		if _, err := parseSettings(strings.NewReader(text)); err == nil || !strings.HasPrefix(err.Error(), "line 2") || strings.Contains(err.Error(), "quotes") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func FuzzSettings(f *testing.F) {
	f.Add([]byte("version = 1\npeer = 'h:1'\napi = ':2'\npending_bytes = 3"))
	f.Fuzz(func(t *testing.T, text []byte) {
		settings, err := parseSettings(bytes.NewReader(text))
		if err != nil {
			return
		}
		file, err := settings.File()
		if err != nil {
			t.Fatal(err)
		}
		if again, err := parseSettings(bytes.NewReader(file)); err != nil || again != settings {
			t.Fatalf("%+v came back as %+v, %v", settings, again, err)
		}
	})
}

func TestThePeerFlagMovesTheHostAndTheSocketToo(t *testing.T) {
	for _, c := range []struct{ setting, flag, want string }{
		{"rack4.lab.example:9000", "", "rack4.lab.example:9000 rack4.lab.example :9000"},
		{"rack4.lab.example:9000", "192.0.2.7", "192.0.2.7:9000 192.0.2.7 192.0.2.7:9000"},
		{"", "[2001:db8::7]", "[2001:db8::7]:7401 2001:db8::7 [2001:db8::7]:7401"},
		{"", "spot.lab.example:80", "spot.lab.example:80 spot.lab.example :80"},
	} {
		s, err := Settings{API: defaultAPI, Peer: c.setting}.at(c.flag)
		if got := s.Peer + " " + s.Host + " " + s.Listen; got != c.want || err != nil {
			t.Errorf("%+v gave %s, %v", c, got, err)
		}
	}
}
