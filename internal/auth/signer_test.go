package auth

import (
	"testing"
	"time"
)

func TestSignersEndWithTheirTokens(t *testing.T) {
	t.Parallel()
	keyA, keyB := newEd25519(), newEd25519()
	public := func(keys *Keys) []PublicKey { return keys.trusted.Load().issuer.Keys }
	onlyA, signer := trusting(keyA)
	onlyB, _ := trusting(keyB)
	secretA, secretB := NewSecret(), NewSecret()
	var clusters []*Keys
	for _, secrets := range []string{secretA, secretB, secretB + "," + secretA} {
		for _, keys := range [][]PublicKey{nil, public(onlyA), public(onlyB), append(public(onlyB), public(onlyA)...)} {
			cluster := got(ParseKeys(secrets))
			if keys != nil {
				cluster.Trust(&Issuer{Name: "platform", Audience: "git", MaxLife: time.Hour, Keys: keys})
			}
			clusters = append(clusters, cluster)
		}
	}
	issued := got(signer.Mint("bot", agentScope, time.Hour))
	parent := got(clusters[1].Verify(issued))
	tokens := map[string]string{
		"issued":   issued,
		"narrowed": got(clusters[1].Mint(got(parent.Narrow(Grant{})))),
		"minted":   got(clusters[0].Mint(Grant{Repos: []string{"*"}, Access: Read, Expires: parent.Expires})),
	}
	for name, text := range tokens {
		for i, then := range clusters {
			grant, err := then.Verify(text)
			if err != nil {
				continue
			}
			for j, now := range clusters {
				_, want := now.Verify(text)
				if err := now.CheckSigners(grant.Signers()); (err == nil) != (want == nil) {
					t.Errorf("%s, from cluster %d to %d: the signers get %v, and the token %v", name, i, j, err, want)
				}
			}
		}
	}
}
