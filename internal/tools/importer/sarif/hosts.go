package sarif

import (
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

var hostInText = pattern.Lazy(`://[\pL\pN_.-]+(:[0-9]+)?`)

// withoutDrawnLabels puts a hash for each label of a host that a machine may have drawn, as a webhook's or a tunnel's is. A listed site stays.
func (s sites) withoutDrawnLabels(text string) string {
	if !strings.Contains(text, "://") {
		return text
	}
	return hostInText().ReplaceAllStringFunc(text, func(match string) string {
		host := strings.TrimPrefix(match, "://")
		if s.show(host, "") {
			return match
		}
		labels := strings.Split(host, ".")
		for i, label := range labels {
			words := redaction{text: label}
			if words.hideUnnamed(); words.hidden != nil {
				labels[i] = hashed(label)
			}
		}
		return "://" + strings.Join(labels, ".")
	})
}

// hideHosts takes such labels out of a result's subject and places.
func (r *Result) hideHosts(listed sites) {
	if subject := listed.withoutDrawnLabels(r.Subject); subject != r.Subject {
		r.Subject, r.FormerSubject = subject, r.Subject
	}
	for i := range r.Places {
		r.Places[i].URI = listed.withoutDrawnLabels(r.Places[i].URI)
	}
}
