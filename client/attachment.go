package client

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"
)

// MaxAttachment is the most bytes of a file that travels in a claim.
const MaxAttachment = 6000

// An attachment is evidence with a hash, and a URI of these parts: attachmentStart, the escaped name, beforeBytes and the bytes.
// Lists give beforeSize and the size in place of the last two. That has no comma, so no reader of data URIs takes it for an empty file.
const (
	attachmentStart = "data:application/octet-stream;name="
	beforeBytes     = ";base64,"
	beforeSize      = ";size="
	maxURI          = 8 << 10
)

// Attach reads a small file, such as a crash's input, into a piece of evidence. A name that leaves no room loses its start.
func Attach(name string, file io.Reader) (Evidence, error) {
	return AttachWith(name, file, func([]byte) error { return errors.New("Client.Attach takes a larger one") })
}

// AttachWith is Attach, but hands a file of over MaxAttachment bytes to keep, which must put it in the lab's store.
func AttachWith(name string, file io.Reader, keep func(data []byte) error) (Evidence, error) {
	const otherwise = "store it where other agents can read it, and give its URI as evidence"
	data, err := io.ReadAll(io.LimitReader(file, MaxArtifact+1))
	if err != nil {
		return Evidence{}, err
	}
	start, end := artifactStart, fmt.Sprint(beforeSize, len(data))
	if len(data) <= MaxAttachment {
		start, end = attachmentStart, beforeBytes+base64.StdEncoding.EncodeToString(data)
	} else if len(data) > MaxArtifact {
		return Evidence{}, fmt.Errorf("%s is larger than the limit of 32 MiB; %s", name, otherwise)
	} else if err := keep(data); err != nil {
		return Evidence{}, fmt.Errorf("%s is larger than the limit of 6,000 bytes; %w. Or %s", name, err, otherwise)
	}
	for {
		uri := start + url.PathEscape(name) + end
		if len(uri) <= maxURI {
			return Evidence{URI: uri, SHA256: hashOf(data)}, nil
		}
		_, size := utf8.DecodeRuneInString(name)
		name = name[size:]
	}
}

// AttachFile is Attach for a path. Its folders are not published.
func AttachFile(path string) (Evidence, error) {
	file, err := os.Open(path)
	if err != nil {
		return Evidence{}, err
	}
	defer func() { _ = file.Close() }()
	return Attach(filepath.Base(path), file)
}

func hashOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// IsAttachment reports whether the evidence is an attached file: with its bytes, as a list shows it, or in the lab's store.
func (e Evidence) IsAttachment() bool {
	return e.SHA256 != "" && (strings.HasPrefix(e.URI, attachmentStart) || strings.HasPrefix(e.URI, artifactStart))
}

// WithoutBytes returns the evidence as lists show it: an attachment has its size in place of its bytes.
func (e Evidence) WithoutBytes() Evidence {
	if !strings.HasPrefix(e.URI, attachmentStart) { // shared evidence has a URI apart from its hash
		return e
	}
	if start, encoded, found := strings.Cut(e.URI, beforeBytes); found {
		e.URI = fmt.Sprintf("%s%s%d", start, beforeSize, base64.RawStdEncoding.DecodedLen(len(strings.TrimRight(encoded, "="))))
	}
	return e
}

// OmitAttachedBytes makes the claim's evidence as lists show it.
func (c *Claim) OmitAttachedBytes() {
	for i, e := range c.Evidence {
		c.Evidence[i] = e.WithoutBytes()
	}
}

// Attachment is a file that a claim carries. Its Name is the sender's text: never use it as a path.
type Attachment struct {
	Claim, Name, SHA256 string
	Data                []byte
}

// ErrBadAttachment says that an attachment's bytes are not those that its hash names. So is the error of one that the lab's store does not give.
var ErrBadAttachment = errors.New("its bytes do not match its hash")

// attachmentIn reads and checks an attachment that has its bytes.
func attachmentIn(claim string, e Evidence) (Attachment, error) {
	name, encoded, _ := strings.Cut(strings.TrimPrefix(e.URI, attachmentStart), beforeBytes)
	data, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || hashOf(data) != e.SHA256 {
		return Attachment{}, fmt.Errorf("attachment %s of claim %s: %w", e.SHA256, claim, ErrBadAttachment)
	}
	return Attachment{claim, unescaped(name), e.SHA256, data}, nil
}

func unescaped(name string) string {
	if plain, err := url.PathUnescape(name); err == nil {
		return plain
	}
	return name
}
