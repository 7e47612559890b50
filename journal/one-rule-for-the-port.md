# One rule for a Redis port's own refusals

**A port refuses only from a queue that stands while its lane is running, and only for as long as it must refuse all the time. Only bulk loads have a limit.**
