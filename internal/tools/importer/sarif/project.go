package sarif

import (
	"errors"
	"net/url"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

var errProject = errors.New("--project is no address that can be read, and may hold a password; give it without the user and password, or give a plain name")

// ProjectName spells a project that a user names as a report's own repository or
// image would be spelt, so that the two meet. A plain name or a folder stays as it is.
func ProjectName(name string) (string, error) {
	name = strings.TrimSpace(name)
	host, _, isPath := strings.Cut(name, "/")
	if isAddress := isPath && (strings.ContainsAny(host, ".:") || host == "localhost") || userOrDigest().MatchString(name); !isAddress {
		return name, nil
	}
	switch project := imageName(repositoryName(name)); {
	case project != "":
		return project, nil
	case strings.ContainsAny(name, "@?") || strings.Contains(name, "://") && !strings.HasPrefix(name, "file:"):
		return "", errProject
	}
	return name, nil
}

var (
	userOrDigest = pattern.Lazy(`:.*@|@.*:`)
	scpAddress   = pattern.Lazy(`^([\w.-]+@[\w.-]+|[\w-]+\.[\w.-]+):/?([^/@][^@]*)$`)
	digest       = pattern.Lazy(`@sha256:[0-9a-f]*$`)
	// A server may have another host name for each protocol, and Bitbucket's puts /scm before a path over HTTP.
	hostAlias = pattern.Lazy(`^(www|ssh|altssh)\.([^/.]+\.)`)
	bitbucket = pattern.Lazy(`^([^/]+)/scm(/[^/]+/[^/]+)$`)
	portFirst = pattern.Lazy(`^[0-9]+/`)
	azureSSH  = pattern.Lazy(`^(dev\.azure\.com)/v3/`)
	// An archive or an id says where an image was or what it held, and not whose it is.
	unnamedImage = pattern.Lazy(`^$|^[/.]|\.(tar|tar\.gz|tgz)$|^(sha256:)?[0-9a-f]{12,64}$`)
	portOrTag    = pattern.Lazy(`^([^/:]*):[0-9]+(/)|:[^/]*$`)
	dockerHub    = pattern.Lazy(`^((index\.|registry-1\.)?docker\.io/)?(library/)?`)
)

// repositoryName drops what differs between clones of a repository: the
// protocol, the user, the port, letter case and ".git". A folder on one
// machine names no repository, and gives "".
func repositoryName(address string) string {
	address = digest().ReplaceAllString(strings.ToLower(strings.TrimSpace(address)), "")
	protocol, rest, isURL := strings.Cut(address, "://")
	if !isURL {
		protocol, rest = "", address
		if scp := scpAddress().FindStringSubmatch(address); scp != nil && (strings.Contains(scp[1], "@") || !portFirst().MatchString(scp[2])) {
			rest = scp[1] + "/" + scp[2]
		}
	}
	if rest = withoutCredentials(rest); !isURL && !strings.Contains(rest, "/") { // an image with no registry
		rest, _, _ = strings.Cut(rest, ":")
	}
	parsed, err := url.Parse("//" + rest)
	if err != nil || protocol == "file" || len(parsed.Hostname()) < 2 || parsed.Host == ".." ||
		strings.Contains(rest, "@") && !domainAlone().MatchString(parsed.Host) {
		return ""
	}
	repository, _, _ := strings.Cut(parsed.Path, ";")
	name := hostAlias().ReplaceAllString(parsed.Hostname(), "$2") + strings.TrimSuffix(strings.TrimRight(repository, "/"), ".git")
	return bitbucket().ReplaceAllString(azureSSH().ReplaceAllString(strings.Replace(name, "/_git/", "/", 1), "$1/"), "$1$2")
}

// imageName drops the tag and digest, which name a build as a commit does, the user, the
// port, and the parts of an address that Docker Hub makes optional.
func imageName(reference string) string {
	reference = strings.ToLower(strings.TrimSpace(reference))
	if unnamedImage().MatchString(reference) {
		return ""
	}
	reference = withoutCredentials(digest().ReplaceAllString(reference, ""))
	return dockerHub().ReplaceAllString(portOrTag().ReplaceAllString(reference, "$1$2"), "")
}

// OtherProject returns the image or repository of a run that is not about a project, or "". A run of git.example/org/png is about png too.
func (r *Report) OtherProject(project string) string {
	isIt := func(name string) bool { return name == project || strings.EqualFold(baseOf(name), project) }
	for i := range r.runs {
		names, _ := r.runs[i].repositories()
		if image := r.runs[i].image(); image != "" {
			names = slices.Insert(names, 0, image)
		}
		if len(names) > 0 && !slices.ContainsFunc(names, isIt) {
			return names[0]
		}
	}
	return ""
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
		all = append(all, name)
		if repository.MappedTo == nil {
			unmapped = append(unmapped, name)
		}
	}
	return all, unmapped
}
