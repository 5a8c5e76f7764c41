# Seven things misled an operator

2027-01-10. **Fixed.** Class: broken promise.

| showed | fix | test |
|---|---|---|
| A default server accepted a hook to a private address, and never posted to it. | A literal private address or `localhost` gets 400. Other names are still judged as they are dialled, and only the server's log tells of those. | `TestWebhookDoesNotReachAPrivateAddress` |
| After a scale-down, the cluster's page said "1 of 2 servers answering", in red, for an hour. | A server that drained is listed apart, and not counted. | `TestBrowserWatchesTheCluster` |
| A link from chat to the console asked for the token again. | The cookie is `SameSite=Lax`. No GET changes anything, and forms already check their origin. | `TestBrowserFollowsALinkFromAnotherSiteAndStaysSignedIn` |
| Behind the manual's proxies, the access log had no client. | Both set `X-Forwarded-For`. HAProxy adds a second header, so the line joins them all, and cuts the start, which the client wrote. | `TestTheGuidesBalancers` |
| A server waited for ever for a bucket in an opt-in region, and commands left out the advice. | S3's code for that names `AWS_REGION`, and every command shows a setting's advice. | `TestAMistakeStopsTheServerAndSaysWhatToDo` |
| `kedge hook add` did not say that servers had not heard. | It and `hook delete` say so. They exit with 0, since a script that tried again would make a second hook. | `TestHookCommandsSayThatAServerDidNotHear` |
| `bucket copy --follow` and `mirror --follow` exited if they began in an outage. | They wait for it to end. A refusal or a bad certificate still ends them, but a mistyped host does not. | `TestFollowingCopyBeginsInAnOutage`, `TestFollowingMirrorBeginsInAnOutage` |

- **Found by:** Independent checks.
- **Also:** These follow S3's documents, and were tried only on mocks. A default retention of Object Lock stops a server, with the reason. A bucket's address as AWS prints it is refused, with the right form.
  `IncompleteBody`, `KMS.ThrottlingException` and `TemporaryRedirect` are waited out.
- **Left:** Nothing looks for an object after its upload in parts is completed, and `ServiceUnavailable` does not slow the reads.
  Four inputs that Git's server takes were tried again, and each still gets a refusal: a pack of version 3, bytes after a pack, a commit whose empty tree is not sent, and a space after an id. No client is known to send them.
