package auth

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestExpiryInMillisecondsIsRefused(t *testing.T) {
	keys := keysAtNoon(t, newSecret)
	claims := jwt.MapClaims{"repos": []string{"*"}, "access": "read", "exp": noon.Add(time.Hour).UnixMilli()}
	text, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(keys.tokenKeys[0])
	if err != nil {
		t.Fatal(err)
	}
	if _, err := keys.Verify(text); err == nil || !strings.Contains(err.Error(), "Unix seconds") {
		t.Errorf("got %v; want a refusal that names the unit", err)
	}
}
