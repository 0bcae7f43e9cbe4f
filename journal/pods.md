# Pods

**Decision:** a host sends a symbol once to a guest, which passes it to up to 11 others. [The manual](../docs/pods.md) has the rules. Only the lab's guests take part so far.
