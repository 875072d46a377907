package node

// This file checks the settings of a node that is behind a load balancer.

import (
	"fmt"
	"net/url"
	"strings"
)

const maxIdleTimeoutS = 24 * 60 * 60

// checkBalancer also drops a slash from the end of PublicURL, since the standard allows none there.
func (c *Config) checkBalancer() error {
	if c.IdleTimeoutS < 0 || c.IdleTimeoutS > maxIdleTimeoutS {
		return fmt.Errorf("%s: idle_timeout_s must be from 1 to %d", ConfigFile, maxIdleTimeoutS)
	}
	if c.PublicURL == "" {
		return nil
	}
	c.PublicURL = strings.TrimSuffix(c.PublicURL, "/")
	if u, err := url.Parse(c.PublicURL); err == nil && u.Hostname() != "" {
		if c.PublicURL == "https://"+u.Host || c.PublicURL == "http://"+u.Host && IsLoopback(u.Hostname()) {
			return nil
		}
	}
	return fmt.Errorf("%s: public_url must be https://HOST or https://HOST:PORT, with no path", ConfigFile)
}
