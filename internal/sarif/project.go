package sarif

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// ProjectName spells a project that a user names as a report's own repository or
// image would be spelt, so that the two meet. A plain name stays as it is.
func ProjectName(name string) string {
	name = strings.TrimSpace(name)
	host, _, isPath := strings.Cut(name, "/")
	if isAddress := isPath && strings.ContainsAny(host, ".:") || strings.Contains(host, "@") && scpAddress().MatchString(name); !isAddress {
		return name
	}
	return cmp.Or(imageName(repositoryName(name)), name)
}

var (
	scpAddress = pattern.Lazy(`^([\w.-]+@[\w.-]+|[\w-]+\.[\w.-]+):/?([^/]+.*)$`)
	portFirst  = pattern.Lazy(`^[0-9]+/`)
	azureSSH   = pattern.Lazy(`^ssh\.(dev\.azure\.com)/v3/`)
	// An archive or an id says where an image was or what it held, and not whose it is.
	unnamedImage = pattern.Lazy(`^$|^[/.]|\.(tar|tar\.gz|tgz)$|^(sha256:)?[0-9a-f]{12,64}$`)
	tagOrDigest  = pattern.Lazy(`(:[^/@]*)?(@sha256:.*)?$`)
	dockerHub    = pattern.Lazy(`^((index\.|registry-1\.)?docker\.io/)?(library/)?`)
)

// repositoryName drops what differs between clones of a repository: the
// protocol, the user, a port for SSH, letter case and ".git". A folder on one
// machine names no repository, and gives "".
func repositoryName(address string) string {
	address = strings.ToLower(strings.TrimSpace(address))
	if !strings.Contains(address, "://") {
		if scp := scpAddress().FindStringSubmatch(address); scp != nil && (strings.Contains(scp[1], "@") || !portFirst().MatchString(scp[2])) {
			address = scp[1] + "/" + scp[2]
		}
		address = "//" + address
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme == "file" || len(parsed.Hostname()) < 2 || parsed.Host == ".." {
		return ""
	}
	host := parsed.Host
	if port := parsed.Port(); port == "80" || port == "443" || strings.Contains(parsed.Scheme, "ssh") {
		host = parsed.Hostname()
	}
	name := strings.TrimPrefix(host, "www.") + strings.TrimSuffix(strings.TrimRight(parsed.Path, "/"), ".git")
	return azureSSH().ReplaceAllString(strings.Replace(name, "/_git/", "/", 1), "$1/")
}

// imageName drops the tag and digest, which name a build as a commit does, and
// the parts of an address that Docker Hub makes optional.
func imageName(reference string) string {
	reference = strings.ToLower(strings.TrimSpace(reference))
	if unnamedImage().MatchString(reference) {
		return ""
	}
	return dockerHub().ReplaceAllString(tagOrDigest().ReplaceAllString(reference, ""), "")
}

// image returns the name of the image that the run scanned, if it gives one.
func (r *run) image() string {
	for _, key := range []string{"imageName", "repoTags", "repoDigests"} {
		value := r.Properties[key]
		if list, ok := value.([]any); ok && len(list) > 0 {
			value = list[0]
		}
		if reference, _ := value.(string); imageName(reference) != "" {
			return imageName(reference)
		}
	}
	return ""
}

// repositories returns the names of the run's repositories: all, and those that it maps to no folder.
func (r *run) repositories() (all, unmapped []string) {
	for _, repository := range r.VersionControlProvenance {
		name := repositoryName(repository.RepositoryURI)
		if name == "" || slices.Contains(all, name) {
			continue
		}
		if all = append(all, name); repository.MappedTo == nil {
			unmapped = append(unmapped, name)
		}
	}
	return all, unmapped
}
