package sarif

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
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

// published returns all that is published of an address, in each part of a result that may hold one.
func published(t *testing.T, before, address string, options Options) []Result {
	t.Helper()
	text := strconv.Quote(address)
	uri := `""`
	if remote(address) { // or it is a file's
		uri = text
	}
	results, err := read(t, `"results": [{"message": {"text": `+strconv.Quote(before+address+" now.")+`}}, {"ruleId": "W", "webRequest": {"target": `+text+`}},
		{"ruleId": "L", "locations": [{"logicalLocations": [{"name": `+text+`}]}]},
		{"ruleId": "U", "locations": [{"physicalLocation": {"artifactLocation": {"uri": `+uri+`}}}]}], "tool": {"driver": {"name": "T"}}`, options)
	if err != nil {
		t.Fatal(err)
	}
	return results
}

func TestOnlyWhatIsListedIsPublished(t *testing.T) {
	options := Options{Project: "p", Sites: []string{"shop.example", "web:8080"}}
	for _, c := range []struct{ address, message, place string }{
		{"https://A.example/in/kovatelumi", "https://A.example/***", "https://a.example/***"},
		{"https://a.example/", "https://a.example/", "https://a.example"},
		{"postgres://ann:plum@db:5432/shop", "postgres://***@db:5432/***", "postgres://db:5432/***"},
		{"https://shop.example:8443/cart/items/", "https://shop.example:8443/cart/items/", "https://shop.example:8443/cart/items"},
		{"https://ann:plum@shop.example/cart?id=plum#pear", "https://***@shop.example/cart?***", "https://shop.example/cart?***a5614527"},
		{"https://shop.example/to/https://a.example/plum", "https://shop.example/***", "https://shop.example/***"},
		{"https://shop.example/cart%23plum", "https://shop.example/***", "https://shop.example/***"},
		{"https://shop.example.evil.example/cart", "https://shop.example.evil.example/***", "https://shop.example.evil.example/***"},
		{"http://web:8080/cart", "http://web:8080/cart", "http://web:8080/cart"},
		{"http://web:8081/cart", "http://web:8081/***", "http://web:8081/***"},
		{"https://github.com/advisories/GHSA-2c4v-9x7q-h3m8", "https://github.com/advisories/GHSA-2c4v-9x7q-h3m8", "https://github.com/advisories/GHSA-2c4v-9x7q-h3m8"},
		{"https://github.com/org/png", "https://github.com/***", "https://github.com/***"},
		{"pkg:npm/left@1.2.3?from=plum", "***", "pkg:npm/left@1.2.3"},
		{"/reset/plum", "***", "***"},
	} {
		results := published(t, "", c.address, options)
		message, place := strings.TrimSuffix(results[0].Body, " now."), strings.TrimPrefix(results[1].Subject, "p t W ")
		if strings.HasSuffix(c.place, masked) {
			place = place[:len(place)-len(shortHash(""))]
		}
		if message != c.message || place != c.place {
			t.Errorf("%s became %s and %s", c.address, message, place)
		}
	}
}

func TestAPageKeepsOneSubjectAndAnotherHasItsOwn(t *testing.T) {
	for _, options := range []Options{project, {Project: "p", Sites: []string{"a.example"}}} {
		subject := func(address string) string { return published(t, "", address, options)[1].Subject }
		const page = "https://a.example/cart?id=7&sid=ab"
		if subject(page) != subject("HTTPS://bo:pear@A.example/cart/?sid=cd&id=8#top") {
			t.Error("a visit's own values change the subject")
		}
		for _, other := range []string{"https://a.example/pay?id=7&sid=ab", "https://a.example/cart?name=7&sid=ab", "https://b.example/cart?id=7&sid=ab"} {
			if subject(page) == subject(other) {
				t.Errorf("%s has the subject of %s", other, page)
			}
		}
	}
}

func TestProseAndCodeStay(t *testing.T) {
	for _, message := range []string{
		"Why is 'src/v2.c' read? Use &buf, #include <a.h> and @Override; I/O is 50% of %08x && f(); // sic", "Package 'lodash@4.17.20' and a.example/x@v0.1.0-pre.",
		"Link: [CVE-2031-0042](https://nvd.nist.gov/vuln/detail/CVE-2031-0042), as for left@1.2.3",
	} {
		if got := resolveOne(t, strings.Replace(hit("R", "src/v2.c", line7), `"m"`, strconv.Quote(message), 1)).Body; got != message {
			t.Errorf("%q became %q", message, got)
		}
	}
	for _, name := range []string{"a.example/png.Decode", "com/a/B.m(Ljava/lang/String;)V", "?read@Row@@QEAAHXZ", "png::Row::operator/=", "pkg:npm/left@1.2.3"} {
		if got := published(t, "", name, project)[2].Subject; got != "p t L "+name {
			t.Errorf("%q became %q", name, got)
		}
	}
}

func TestNoMessagesLeavesTheRuleAndTheRun(t *testing.T) {
	s := of(strings.Replace(hit("R", "a.c", line7), `"m"`, `"Log in as quince."`, 1))
	plain, _ := read(t, s.text(), project)
	got, err := read(t, s.text(), Options{Project: "p", Body: RuleID})
	if err != nil || got[0].Body != "R" || got[0].Subject != plain[0].Subject || got[0].Run != plain[0].Run {
		t.Errorf("got %+v, %v", got, err)
	}
}

// Each was published by a release that guessed which parts are secret.
func TestAnOddAddressHidesNoSecret(t *testing.T) {
	for _, address := range []string{
		`https:\/\/élise:quince@db.example`, `https:\/\/<user>:quince@db.example`, `https:\/\/#{user}:quince@db.example`, `https:\/\/${HOST}\/hooks\/quince`,
		`"//ann:quince@" + host`, `//ann:a"quince@db`, `{"u":"//ann:quince@db","mail":"bob@example.com"}`, `/^https?:\/\/(www\.)?example.com\/hooks\/quince/`,
		`//db:1433;pw=ab@quince`, `//db:1433?sig=ab@quince`, `db://db:1433;x=ab@quince`, `//ann:x@db?pw=ab@quince,//bo:quince@db and more`,
		"https://deploy:ab@c.example/quince@db", "db://app:12/quince/@db", "//ann:ab/quince@db", "//ann:quince@127.1", "[//ann:quince[@db]", `"//ann:quince","a@db"`,
		"//ann:ab quince@db", "https://ann:quince /@db", "a|//ann:quince@db", "//a.example/?x=quince", "https://a.example/in/quince", "ann:quince@tcp(db)/shop",
		"https://ann:ab@quince.example/x@db", "https://quince/ab@git.example", "u%3Ahttps%3A%2F%2Fann%3Aquince%40db//",
	} {
		if got := fmt.Sprint(published(t, "Fetches ", address, project)); strings.Contains(got, "quince") {
			t.Errorf("%s became %s", address, got)
		}
	}
}

// One rule hid the start of an address or a label, and the next then saw no secret in the rest.
func TestASecretAfterAMaskedWordIsMasked(t *testing.T) {
	for _, message := range []string{
		"Fetches //db?sig=a@b,https://bo:ab quince x@db", "Weak password in https://ann:ab quince x@db", "Fetches //db?sig=a@b,//bo:quince x@db",
		"Found conf/password=ab quince", "The token 'a/b quince' is live", "Found db1/password quince",
	} {
		if got := published(t, message, "", project)[0].Body; strings.Contains(got, "quince") {
			t.Errorf("%q became %q", message, got)
		}
	}
}

// FuzzSecretInAnAddress puts a secret, with any text around it, in each part of an address but its scheme and host.
func FuzzSecretInAnAddress(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	around := func() string {
		const marks = `/@ ?#:;&[]"',|\=%.`
		return []string{"", "ab", "12", "a.example"}[random.IntN(4)] + marks[random.IntN(len(marks)):][:random.IntN(2)]
	}
	for range 2000 {
		f.Add(random.Uint32(), around(), around())
	}
	f.Fuzz(func(t *testing.T, choice uint32, before, after string) {
		pick := func(among ...string) string {
			n := choice % uint32(len(among))
			choice /= uint32(len(among))
			return among[n]
		}
		secret := before + "quince" + after
		unspaced := strings.Join(strings.Fields(secret), "") // a space ends any other part
		if strings.ContainsFunc(secret, func(r rune) bool { return !unicode.IsPrint(r) }) || !utf8.ValidString(secret) {
			return
		}
		host := pick("db", "a.example", "127.1", "${HOST}", "a.example:8080", "listed.example")
		address := pick("https://", "db://", "//", `https:\/\/`) + pick(
			pick("ann", "ann.lee", "ann@corp.example")+":"+secret+"@"+host+pick("", "/x"),
			strings.Replace(host, "listed", "other", 1)+"/in/"+strings.ReplaceAll(unspaced, "@", ""),
			host+pick("/?x=", "/in?", "/#", ";pw=", "/in;sid=")+unspaced)
		lead := pick("Fetches ", "a|", "(", "u=", "Weak password in ", "//a?b=c@d,", "see https://listed.example/a,")
		if got := fmt.Sprint(published(t, lead, address, Options{Project: "p", Sites: []string{"listed.example"}})); strings.Contains(got, "quince") {
			t.Errorf("%q became %s", lead+address, got)
		}
	})
}

// BenchmarkLongMessage masks messages that are all marks. A byte should take as long in a long one as in a short one.
func BenchmarkLongMessage(b *testing.B) {
	for name, part := range map[string]string{
		"parameters": "//a:1;sig=b@c ", "addresses": "https://a:b@c/d?e=f ", "word": "a:b//c@", "quotes": "token it's “a ", "labels": "password: a\n",
	} {
		for _, size := range []int{1 << 14, 1 << 20} {
			message := strings.Repeat(part, size/len(part))
			reader := runReader{run: &run{}, secretRules: map[resolvedRule]bool{}}
			b.Run(fmt.Sprint(name, "-", size), func(b *testing.B) {
				b.SetBytes(int64(len(message)))
				for b.Loop() {
					reader.body(message, &result{}, resolvedRule{}, "", namesSecret(message))
				}
			})
		}
	}
}
