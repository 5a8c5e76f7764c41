# Traces were sent by OTLP though the operator had named another exporter

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent reading of the code against OpenTelemetry's documents.
- **Showed:** With an OTLP endpoint in the environment, `OTEL_TRACES_EXPORTER=zipkin` was ignored. So was `OTEL_PROPAGATORS`, though the manual said that the other variables are taken.
- **Cause:** Only the value `none` was looked for.
- **Fix:** The server sends no traces, and its log says why. Other propagators would be a feature, so the manual names that exception.
- **Not shown:** That a committer's span can have an error that is not UTF-8. A store's error of that kind reached the span only as "storage is unreachable".
- **Test:** `TestNothingIsTracedWithoutACollector` in `tracing`.
