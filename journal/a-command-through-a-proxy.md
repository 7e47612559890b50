# What a command waits for in a proxy, at full size

## The questions

On 20 + 40 machines a write through a proxy took 76 ms where the C++ client's took 22. One machine cannot say why: it has no twenty owners whose hosts stall one at a time.

1. What is the limit for replies that leave in order? The wire model now gives that, with `--connections`.
2. Where does one command's time go: before it is read, behind an earlier command on its key, at its owner, or behind other commands' replies? Whose replies are those?
3. Why do ranges move under a steady load, and what does a transfer wait for?
