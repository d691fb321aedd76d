package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/artifacts"
)

type artifactParams struct {
	SHA256 string `path:"sha256"`
}

func (s *server) routeArtifacts() {
	const path = "/v1/artifacts/{sha256}"
	handle(s, route{
		id: "put-artifact", method: http.MethodPost, path: path, summary: "Keep a file of up to 32 MiB in the lab's store, under its hash",
		slots: s.limits.artifacts, takes: binaryContent(), gives: map[int]content{http.StatusOK: jsonOf[client.Artifact](s)},
	}, s.putArtifact)
	handle(s, route{
		id: "get-artifact", method: http.MethodGet, path: path, summary: "Read a file from the lab's store, unchecked",
		slots: s.limits.artifacts, gives: map[int]content{http.StatusOK: binaryContent()},
	}, s.getArtifact)
}

// artifactNamed refuses a bad hash, and any on a node that has no store.
func (s *server) artifactNamed(params *artifactParams) (hash artifacts.Hash, err error) {
	decoded, err := hex.DecodeString(params.SHA256)
	if err != nil || len(decoded) != len(hash) {
		return hash, invalid("sha256", "must be 64 hex digits")
	} else if s.Artifacts == nil {
		return hash, refuse(client.ProblemNoArtifacts, "this node has no store for large files; its operator can name one as artifacts in its settings")
	}
	return artifacts.Hash(decoded), nil
}

func (s *server) putArtifact(c *call, params *artifactParams) error {
	const copies = 3 // as it came, and what its buffer leaves behind as it grows
	hash, err := s.artifactNamed(params)
	if err == nil {
		err = s.Allowances.Spend(c.caller(), 0)
	}
	if err != nil {
		return err
	}
	body, err := s.limits.openBody(c, client.MaxArtifact, copies)
	if err != nil {
		return err
	}
	defer body.release()
	var file bytes.Buffer
	if _, err := file.ReadFrom(body); err != nil {
		return err
	}
	if sha256.Sum256(file.Bytes()) != hash {
		return invalid("sha256", "is not the hash of the request's body")
	} else if secret := s.Keyring.SecretInFile(file.Bytes()); secret != "" {
		return invalid("request", "holds %s, which every agent could then read; take it out", secret)
	} else if err := s.Allowances.Spend(c.caller(), file.Len()); err != nil {
		return err
	} else if err := c.reportingProgress(func() error { return s.Artifacts.Put(c, hash, file.Bytes()) }); err != nil {
		return s.storeFailed(err)
	}
	return c.reply(http.StatusOK, &client.Artifact{SHA256: hex.EncodeToString(hash[:]), Size: file.Len()})
}

func (s *server) getArtifact(c *call, params *artifactParams) error {
	hash, err := s.artifactNamed(params)
	if err != nil {
		return err
	}
	file, err := s.Artifacts.Get(c, hash)
	if errors.Is(err, artifacts.ErrMissing) {
		return refuse(client.ProblemNotFound, "the file is missing from this node's store of artifacts")
	} else if err != nil {
		return s.storeFailed(err)
	}
	defer func() { _ = file.Close() }()
	if err := c.checkToken(); err != nil {
		return err
	}
	c.start(http.StatusOK, bytesType)
	_ = c.control.SetWriteDeadline(time.Now().Add(patience))
	if err := c.control.Flush(); err != nil { // so that the caller can tell a broken download from a dead node
		return err
	}
	_, err = io.Copy(c, io.LimitReader(file, client.MaxArtifact+1)) // a longer one was altered, and so fails its reader's check
	if errors.Is(err, artifacts.ErrBrokenOff) && c.Err() == nil {
		return s.storeFailed(err)
	}
	return err
}

func (s *server) storeFailed(err error) error {
	s.Log.Warn("the store of artifacts failed", "error", err)
	return refuse(client.ProblemUnavailable, "this node cannot use its store of artifacts: %v", err)
}
