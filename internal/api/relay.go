package api

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/guest"
)

// relay sends a stand-in's answer on.
func (c *call) relay(answer *guest.Answer) error {
	if _, err := c.out.Write(answer.Body); err != nil {
		return err
	}
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(answer.Body)))
	answer.Body = nil
	c.startAs(answer)
	return c.out.sendTo(c)
}

// relayResults sends the results of a batch on one at a time, since small relays can inherit a great deal of text.
func (c *call) relayResults(head guest.Answer, body io.Reader) error {
	c.startAs(&head)
	out, before := bufio.NewWriterSize(c, chunkBytes), ""
	_, _ = out.WriteString(`{"results":[`) // a failed write fails every later one too
	err := eachItem(body, "results", func(result []byte) error {
		if err := guest.CheckUncounted(result); err != nil {
			return err
		}
		_, _ = out.WriteString(before)
		before = ","
		_, err := out.Write(result)
		return guest.Own(err)
	})
	if err != nil {
		return err
	}
	_, _ = out.WriteString("]}\n")
	return guest.Own(out.Flush())
}

// startAs takes no header from the peer but those of coverage, and the wait before a retry.
func (c *call) startAs(answer *guest.Answer) {
	header, mediaType := c.writer.Header(), jsonType
	for name, value := range map[string]string{
		client.ViaHeader: answer.Via, client.ConnectedHeader: answer.Connected, client.SyncedAtHeader: answer.SyncedAt, "Retry-After": answer.RetryAfter,
	} {
		if value != "" && !strings.ContainsFunc(value, func(r rune) bool { return r < ' ' }) {
			header.Set(name, value)
		}
	}
	if answer.Status >= http.StatusBadRequest {
		mediaType = problemType
	}
	c.start(answer.Status, mediaType)
}
