package main

// A Rule can be switched off, to show the counter-example that it prevents. README.md states each one.
type Rule int

const (
	OneVote Rule = iota
	Cover
	OnlyForward
	KeepPromise
	SameTerm
	Release
	NeedProof
	BlameVoter
	TwoLack
	LaterVotes
	ShareVotes
	LaterCommit
	LeaveTerm
	ObjectFork
	ObjectTerm
	ReadFour
	ReadCover
	ReadTier
	MemberIDs
	BothSeats
	CertifiedClaim
	LackBySeat
	DropRival
	Epoch
	RecoverFour
	CoverFour
	NameSeats
	SettleEpoch
	AllOpeners
	LastSettled
	EverySeat
	OwnNode
	ReturnByEpoch
	ruleCount
)

var ruleNames = [ruleCount]string{
	"one-vote", "cover", "only-forward", "keep-promise", "same-term",
	"release", "need-proof", "blame-voter", "two-lack", "later-votes", "share-votes", "later-commit", "leave-term",
	"object-fork", "object-term", "read-four", "read-cover", "read-tier",
	"member-ids", "both-seats", "certified-claim", "lack-by-seat", "drop-rival",
	"epoch", "recover-four", "cover-four", "name-seats", "settle-epoch", "all-openers", "last-settled", "every-seat", "own-node", "return-by-epoch",
}

func (c *Config) on(r Rule) bool { return !c.Off[r] }
