package client

import (
	"context"
	"iter"
	"net/url"
)

func withPage(path, page string) string {
	if page == "" {
		return path
	}
	return path + "?page=" + url.QueryEscape(page)
}

// pages yields the items of one page after another. An error ends the sequence.
func pages[T any](read func(page string) (items []T, next string, err error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for page := ""; ; {
			items, next, err := read(page)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if page = next; page == "" {
				return
			}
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
			if more = Refusal(err); more == nil {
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
