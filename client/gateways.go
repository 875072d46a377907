package client

// This file tells a node's answers from a gateway's.

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
)

// fromNode is whether a node gave an answer that came from its address. If so, the answer has AnswerHeader afterwards.
func (c *Client) fromNode(ctx context.Context, at *node, answer http.Header) bool {
	if len(answer[AnswerHeader]) > 0 {
		if at.isUnmarked.Load() {
			at.isUnmarked.Store(false)
		}
		return true
	}
	if !mayBeUnmarked(answer) || !at.isUnmarked.Load() && !c.learnUnmarked(ctx, at) {
		return false
	}
	answer.Set(AnswerHeader, "1")
	return true
}

// A provider upgrades one node at a time, and runs this command line meanwhile. Releases before pool version 6 set no
// AnswerHeader, so their answers are known by the form of their ids. A gateway may name requests alike, so that counts
// only at an address where such a release has given its status. Delete all that once the oldest live version is 6.

func mayBeUnmarked(answer http.Header) bool {
	id := answer.Get(RequestIDHeader)
	return len(answer[AnswerHeader]) == 0 && len(id) == 16 && strings.Trim(id, "0123456789abcdef") == ""
}

// learnUnmarked reports whether the node at an address is of a release that sets no AnswerHeader.
func (c *Client) learnUnmarked(ctx context.Context, at *node) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, at.url+"/v1/status", nil)
	if err != nil {
		return false
	}
	response, err := c.streams.RoundTrip(request) // The call itself may hold the last of the other connections.
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var status Status
	err = json.NewDecoder(io.LimitReader(response.Body, maxPooledBytes)).Decode(&status)
	if err != nil || !mayBeUnmarked(response.Header) || status.Node == "" || status.Provider == "" {
		return false
	}
	at.isUnmarked.Store(true)
	return true
}

// isGatewaysRefusal is whether a gateway has turned an attempt away, as with 404 once it has no route to its node.
// Another node's gateway may not. If all of them do, the fault is likely the request's, so a call does not wait.
func isGatewaysRefusal(status int, err error) bool {
	return !worthRepeating(status) && StatusOf(err) == http.StatusBadGateway
}

// asGateways strips an answer that is not a node's of all that could pass for a verdict. A success becomes a 502.
func asGateways(response *http.Response) *http.Response {
	_ = response.Body.Close()
	status, header := response.StatusCode, http.Header{"Retry-After": response.Header["Retry-After"]}
	if status < http.StatusMultipleChoices {
		status = http.StatusBadGateway
	}
	return &http.Response{StatusCode: status, Status: response.Status, Header: header, Body: http.NoBody}
}
