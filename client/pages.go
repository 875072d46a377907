package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strings"
)

func withPage(path, page string) string {
	if page == "" {
		return path
	}
	if strings.Contains(path, "?") {
		return path + "&page=" + url.QueryEscape(page)
	}
	return path + "?page=" + url.QueryEscape(page)
}

// pages yields the items of the list at path, one page after another. An error ends the sequence.
func pages[List, T any](ctx context.Context, c *Client, path string, open func(*List) (items []T, next string)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for page := ""; ; {
			list, err := call[List](ctx, c, Request{Method: http.MethodGet, Path: withPage(path, page)})
			if err != nil {
				yield(*new(T), err)
				return
			}
			items, next := open(list)
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if next == "" {
				return
			}
			page = next
		}
	}
}

// gatherObstacles adds the later pages of a refusal or a dry run to all. A
// request that carries a page only reads: it never commits.
func (c *Client) gatherObstacles(ctx context.Context, request Request, all *Obstacles) error {
	for path := request.Path; all.Next != ""; {
		request.Path = withPage(path, all.Next)
		more := new(Obstacles)
		if err := c.Do(ctx, request, more); err != nil {
			more = Refusal(err)
			if more == nil {
				return err
			}
		}
		all.Conflicts = append(all.Conflicts, more.Conflicts...)
		all.Missed = append(all.Missed, more.Missed...)
		all.Meetings = append(all.Meetings, more.Meetings...)
		all.Next = more.Next
	}
	return nil
}
