package sarif

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

// passwords all hold "quince", before and after each mark that ends a part of a URL.
func passwords() (all []string) {
	for _, mark := range `^|%#/[]?@:;&=\ !` {
		all = append(all, "quince"+string(mark)+"quince", "81"+string(mark)+"quince", string(mark)+"quince")
	}
	return all
}

func TestAProjectNeverHoldsItsPassword(t *testing.T) {
	for _, password := range passwords() {
		for _, form := range []string{"https://ci:%s@git.example/org/png.git", "ci:%s@git.example/org/png", "https://ann@corp.example:%s@git.example:8443/org/png"} {
			address := fmt.Sprintf(form, password)
			if got, err := ProjectName(address); got != "git.example/org/png" && err == nil {
				t.Errorf("%s: got %q", address, got)
			}
		}
	}
	for _, address := range []string{"https://ci:quince", "https://ci:quince@git example/png", "https://ci:quince@git.example/%zz"} {
		if got, err := ProjectName(address); err == nil || strings.Contains(err.Error(), "quince") {
			t.Errorf("%s: got %q, %v", address, got, err)
		}
	}
}

func TestNoPartOfAResultHoldsAURLsSecret(t *testing.T) {
	addresses := []string{
		"https://quince@git.example/a", "https://quince:x-oauth-basic@git.example/a", "jdbc:sqlserver://db.example;user=sa;password=quince",
		"jdbc:oracle:thin:sa/quince@db.example:1521", "https://a.example/x;jsessionid=quince", "https://a.example/?Quince81xK", "https://a.example/#Quince81xK",
		"https://a.example/?next=https://ann:quince@b.example/", "https://a.example/?v=Quince81xK", "https://a.example/?password=a;b#quince",
		`https:\/\/ann:quince@a.example`, `https:\\/\\/quince@a.example`, `https:\/\/a.example\/?v=Quince81xK`,
	}
	for _, name := range []string{"?pass", "?a=1&user%5Bpassword%5D", "?password1", "?password_confirmation", "#access_token", "#/in?pw", "?X-Amz-Signature"} {
		addresses = append(addresses, "https://a.example/in"+name+"=quince", "/in"+name+"=quince")
	}
	for _, password := range passwords() {
		addresses = append(addresses, "postgres://app:"+password+"@db/shop", "smtp://ann@corp.example:"+password+"@mail.example")
	}
	for _, address := range addresses {
		text := strconv.Quote(address)
		results, err := read(t, `"results": [{"message": {"text": `+strconv.Quote("No TLS to "+address+".")+`}},
			{"webRequest": {"target": `+text+`}}, {"locations": [{"physicalLocation": {"artifactLocation": {"uri": `+text+`}}}]},
			{"locations": [{"logicalLocations": [{"name": `+text+`}]}]}], "tool": {"driver": {"name": "T"}}`, Options{Project: "p", Roots: []string{"/"}})
		if err != nil || strings.Contains(strings.ToLower(fmt.Sprint(results)), "quince") {
			t.Errorf("%s: got %+v, %v", address, results, err)
		}
	}
}

func TestAURLWithNoSchemeLosesItsPassword(t *testing.T) {
	if got := maskAddresses(`//ann:quince@a.example, "\/\/bo:quince@b.example"`); got != `//***@a.example, "//***@b.example"` {
		t.Errorf("got %s", got)
	}
}

func TestATokenBeforeAHostIsMaskedWithNoScheme(t *testing.T) {
	for address, want := range map[string]string{
		"//quince@git.example/a": "//***@git.example/a", "{//ann:quince@db}": "{//***@db}", "//${USER}:qu'in@ce@10.0.0.1:80": "//***@10.0.0.1:80",
		"//:quince@[::1]": "//***@[::1]", "//ann:quince@1a.example": "//***@1a.example", `\/\/quince@a.example`: "//***@a.example",
	} {
		if got := maskAddresses(address); got != want {
			t.Errorf("%s became %s", address, got)
		}
	}
}

func TestAnOddUserOrHostHidesNoSecret(t *testing.T) {
	for _, text := range []string{
		`https:\/\/élise:quince@db.example`, `https:\/\/<user>:quince@db.example`, `https:\/\/#{user}:quince@db.example`,
		`https:\/\/${HOST}\/hooks\/Zq81xKquince9aa`, `//ann@corp.example:quince@db.example`, `//ann:quince@10.0.0.${N}`,
		`https:\/\/${HOST}\/?x=Zq81xKquince9aa`, `"//ann:quince@" + host`, `"//ann:quince@10.0.0." + n`, `//ann:a[quince@db`, `//ann:a"quince@db`,
		`{"u":"//ann:quince@db","mail":"bob@example.com"}`, `https:\/\/[user]:quince@db`, `https:\/\/(user):a quince@db`,
		`/^https?:\/\/(www\.)?example.com\/hooks\/quince/`, `https:\/\/[host]?Zq81xKquince9aa`, `//quince@127.1`,
		`//db:1433;pw=ab@quince`, `//db:1433?sig=ab@quince`, `//ann:x@db?pw=ab@quince,//bo:quince@db and more`,
	} {
		if got := maskAddresses(text); strings.Contains(got, "quince") {
			t.Errorf("%s became %s", text, got)
		}
	}
}

func TestTextThatOnlyLooksLikeAURLStays(t *testing.T) {
	for _, text := range []string{
		`//xs:element[@name='id']`, `//xs:a[contains(@b,'c')]`, `//svg:a/@href`, `//third_party:zlib@1.2`, `//@Override`, `//cdn.example?to=a@b.example`,
		`{"u":"//cdn.example:8080","mail":"bob@example.com"}`, `{'u':'//cdn.example:8080','mail':'bob@example.com'}`,
		`/^https?:\/\/(www\.)?example.com\/api/`, `/^https:\/\/(www\.)?example.com\/api/`, `/^https?:\/\/example.com/`, `/^\w+:\/\/[^@]+@/`,
		`//xs:a[@b='c' and @d]`, `//xs:a[.='bob@example.com']`, `//child::xs:a[1][@b]`, `/https?:\/\/([^:]+):([^@]+)@/`, `/^https?:\/\/[a-z]+\.?example\/?$/`,
	} {
		if got := maskAddresses(text); got != text {
			t.Errorf("%s became %s", text, got)
		}
	}
}

func TestPlainURLsStay(t *testing.T) {
	const text = `https:\/\/a.example\/in, //cdn.example:80/pkg@1.2 and //go:generate go run a@v1`
	if got := maskAddresses(text); got != text {
		t.Errorf("%s became %s", text, got)
	}
	for _, address := range []string{
		"https://a.example/index.php?page=admin&id=7#top", "https://cdn.example/pkg@1.2/a.js", "http://web:8080/@scope/pkg", "http://web:8080/a?to=a@b",
		"https://a.example/a.c#L120", "pkg:npm/left@1.2.3", "pkg:deb/debian/e2fsprogs@1.47",
	} {
		if inText, asPlace := maskAddresses(address), normalRemote(address); inText != address || asPlace != address {
			t.Errorf("%s became %s and %s", address, inText, asPlace)
		}
	}
}

func TestATokenInAPathIsMaskedAndStillTellsAddressesApart(t *testing.T) {
	for _, token := range []string{"Zq81xKfA93kdL02mVbT7", "bot7712:AAHdqTcvCH1vGWJxfSeofSAs", "3f0c9a17-be52-4468-9d1e-07c2aa51b6f0", "qHxWkTzRmBvLpNcJ",
		"Zq81xKfA93", "k7m2x9qp", "3f0c9a17", "qHxWkTzR", "qzkvhwrtmxbd"} {
		address := "https://hooks.example/services/" + token + "/send?page=2"
		for _, mask := range []func(string) string{maskAddresses, normalRemote} {
			got := mask(address)
			if strings.Contains(got, token[len(token)-8:]) || !strings.HasSuffix(got, "/send?page=2") || got == mask(strings.Replace(address, "/send", "x/send", 1)) {
				t.Errorf("%q became %q", address, got)
			}
		}
		if got := normalRemote("/reset/" + token); strings.Contains(got, token) {
			t.Errorf("a request's target became %q", got)
		}
	}
	for _, address := range []string{
		"https://git.example/o/png/commit/3f0c9a17be52d4689d1e07c2aa51b6f0", "https://git.example/advisories/GHSA-2c4v-9x7q-h3m8",
		"https://docs.example/rules/AvoidUsingHardCodedIP/a%20b%20c%20d", "https://docs.example/v2/libpng-1.6.40/getElementById.html",
		"https://a.example/apis/v1beta1/oauth2callback/user1234/x86_64/sha256sum",
	} {
		if got := maskAddresses(address); got != address {
			t.Errorf("%q became %q", address, got)
		}
	}
}

func TestAWebhooksTokenIsMaskedEvenIfItReadsAsWords(t *testing.T) {
	for _, mask := range []func(string) string{maskAddresses, normalRemote} {
		for _, address := range []string{"https://hooks.example/in/sesame", "https://home.example/api/webhook/open-sesame/send", "https://chat.example/hooks/sesame/?page=2",
			"https://bob:pw@hooks.example/sesame", "https://hooks:8080/sesame", "https://bob@webhook:8080/sesame"} {
			if got := mask(address); strings.Contains(got, "sesame") || got != mask(got) || got == mask(strings.Replace(address, "sesame", "barley", 1)) {
				t.Errorf("%q became %q", address, got)
			}
		}
		for _, address := range []string{"https://a.example/src/hooks/useRow.js", "https://a.example/api/webhooks", "https://hookshot.example/in/page", "https://a.example:8080/@hooks/page"} {
			if got := mask(address); got != address {
				t.Errorf("%q became %q", address, got)
			}
		}
	}
}
