package crashlog

import (
	"strconv"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

var (
	// noise is what compilers add to a name: tags of an ABI or a crate, an offset, and the suffixes of a function's optimised copies.
	noise = pattern.Lazy(` \[clone [^\]]+\]|\b\[[^\]]+\]|\.(part|isra|constprop|cold|llvm|lto_priv|__uniq|localalias|abi0)\b[.\w]*|@@?[A-Z][\w.]*$|\+0x[0-9a-f]+$`)
	// rustSign is in no name of C++, whose demangled names also have parameters.
	rustSign = pattern.Lazy(`^<|^_?\$LT\$|::h[0-9a-f]{16}$|::<|\{closure|^(core|alloc)::[a-z_]+::[^(]*$`)
	// objectiveC is a method, such as -[Parser read:], or a block inside one.
	objectiveC = pattern.Lazy(`^(__[0-9]+)?[-+]\[\S+ \S+\]`)
	goSign     = pattern.Lazy(`^[\pL\pN_./%~+-]+\.(\(\*[\pL\pN_]+\)\.)?[\pL\pN_.-]+$`)
)

// functionName gives a function the one name that all builds share, and reports whether its language's own library has it.
func functionName(signature, file string, rust bool) (name string, library bool) {
	signature = noise().ReplaceAllString(signature, "")
	switch {
	case objectiveC().MatchString(signature):
		return signature, false
	case rust || (file == "" || !strings.Contains(baseName(file), ".c")) && rustSign().MatchString(signature):
		return rustName(signature, file)
	case strings.Contains(signature, ".") && goSign().MatchString(signature):
		name = goReceiver.Replace(signature)
		return name, goLibrary().MatchString(name)
	}
	return cppName(signature), false
}

var goReceiver = strings.NewReplacer("(*", "", ")", "")

var (
	rustEscape  = pattern.Lazy(`\$u[0-9a-f]{2}\$`)
	rustEscapes = strings.NewReplacer("_$LT$", "<", "$LT$", "<", "$GT$", ">", "$RF$", "&", "$BP$", "*", "$LP$", "(", "$RP$", ")", "$C$", ",", "_$u7b$", "{", "..", "::")
	rustHash    = pattern.Lazy(`::h[0-9a-f]{16}$`)
	rustClosure = pattern.Lazy(`\{\{closure\}\}|\{(closure|async_fn|async_block)[^}]*\}`)
	// rustLength is an array's, which has a type only in a full backtrace.
	rustLength = pattern.Lazy(`\b([0-9]+)usize\]`)
	// The older mangling has no spaces in a list of types, and puts a trait's associated types after its arguments.
	rustLists   = strings.NewReplacer(", ", ",", " + ", "+")
	rustBinding = pattern.Lazy(`\+\w+ = [^+]*`)
	// rustGenerics matches an innermost list of type arguments.
	rustGenerics = pattern.Lazy(`(\w)(?:::)?<[^<>]*>`)
	// A method is <Type>::f or <Type as Trait>::f, and in the older mangling also module::<impl Trait for Type>::f.
	rustImpl   = pattern.Lazy(`^.*::<impl (?:(.+) for )?(.+)>(::[^<>]*)$`)
	rustMethod = pattern.Lazy(`^<(.+?)(?: as (.+))?>(::.*)$`)
)

// rustPath returns a symbol with no escapes, hash or type arguments.
func rustPath(signature string) string {
	name := rustEscape().ReplaceAllStringFunc(rustEscapes.Replace(rustHash().ReplaceAllString(signature, "")), func(escape string) string {
		code, _ := strconv.ParseUint(escape[2:4], 16, 7) // the pattern has only hex digits
		return string(rune(code))
	})
	name = strings.ReplaceAll(notBrackets.Replace(rustClosure().ReplaceAllString(name, "closure")), "::<impl ", "::\x00impl ")
	for before := ""; name != before; {
		before, name = name, rustGenerics().ReplaceAllString(name, "$1")
	}
	return rustLength().ReplaceAllString(strings.ReplaceAll(name, "\x00", "<"), "$1]")
}

// rustName writes a method as Type::f or Type::Trait::f, in either of Rust's manglings.
func rustName(signature, file string) (name string, library bool) {
	name = rustPath(signature)
	var owner, trait, rest string
	if m := rustImpl().FindStringSubmatch(name); m != nil {
		owner, trait, rest = m[2], m[1], m[3]
	} else if m := rustMethod().FindStringSubmatch(name); m != nil {
		owner, trait, rest = m[1], m[2], m[3]
	} else {
		return name, rustLibrary().MatchString(name)
	}
	library = (!strings.Contains(owner, "::") || rustLibrary().MatchString(owner)) && (trait == "" || rustLibrary().MatchString(trait))
	// A program may implement the library's trait for the library's type, as in From<Row> for u32. Its module or its source tells.
	if rustImpl().MatchString(name) && !strings.HasPrefix(name, "<") {
		library = library && rustLibrary().MatchString(name)
	} else if strings.HasSuffix(file, ".rs") {
		library = library && (foreignFile(file) || rustLibraryCrate().MatchString(file))
	}
	owner = rustBinding().ReplaceAllString(rustLists.Replace(owner), "")
	if trait != "" {
		owner += "::" + trait[strings.LastIndexByte(trait, ':')+1:]
	}
	return strings.ReplaceAll(owner, " ", "_") + rest, library
}

var (
	anonymous  = pattern.Lazy("(?:\\(anonymous namespace\\)|`anonymous namespace'|\\{anonymous\\})::")
	qualifiers = pattern.Lazy(` (const|volatile)\b| &&?$`)
	// lambda matches the names that compilers make up for one.
	lambda   = pattern.Lazy(`\{lambda[^}]*\}|'lambda[0-9]*'|\$_[0-9]+|<lambda_\w+>`)
	operator = pattern.Lazy(`\boperator(\(\)|\[\]|[-+*/%^&|~!=<>,]+| [^(]+)`)
	// gccInteger is a type as gcc spells it in the name of a conversion that only its own file can call.
	gccInteger = pattern.Lazy(`\b(short|long|long long) (unsigned )?int\b`)
)

// cppName leaves of a C or C++ signature only the qualified name.
func cppName(signature string) string {
	if !strings.ContainsAny(signature, " (<:") {
		return signature
	}
	signature = anonymous().ReplaceAllString(qualifiers().ReplaceAllString(signature, ""), "")
	return qualifiedName(lambda().ReplaceAllString(signature, "lambda"))
}

// qualifiedName drops the result, the parameters and the template arguments.
func qualifiedName(signature string) string {
	var symbol string
	var name []rune
	depth := 0
	operators := operator().FindAllStringIndex(signature, -1)
	for i, r := range signature {
		if len(operators) > 0 && i >= operators[0][0] { // whose brackets are no brackets
			if depth == 0 {
				symbol = signature[operators[0][0]:operators[0][1]]
			}
			if i < operators[0][1] {
				continue
			}
			operators = operators[1:]
		}
		switch {
		case r == '(' || r == '<':
			depth++
		case r == ')' || r == '>':
			depth = max(depth-1, 0)
		case depth > 0:
		case r == ' ' && symbol == "": // after the result's type
			name = name[:0]
		case symbol == "":
			name = append(name, r)
		}
	}
	return string(name) + gccInteger().ReplaceAllString(symbol, "$2$1")
}
