# Copies that avoid `rep movsb`

## The problem

An earlier count had put the nodes' own copies at 5% of their CPU. But in a profile of the closed loop's peak on an idle 32-core machine, `memmove` had 14% of all busy samples.
That machine had Zen 3 processors (AMD EPYC, model 1). The same profile on Zen 5 gave 4.7%.

Two thirds of those samples lay on one instruction: `rep movsb`, which glibc 2.36 uses from about 2 KiB up to the size of the second-level cache. On Zen 3 its speed depends on how source and destination are aligned to each other.
A record's copy into a batch of verbs took three times as long as the next copy of the same bytes.

## Measured

3 + 3 nodes at their peak, with files in memory and six threads in the generator. One run each, one after the other.

| | Thousand writes/s | Lanes, ns a SET | Generator | Memory nodes |
| --- | --- | --- | --- | --- |
| As it was | 1,620 | 4,520 | 3,510 | 7,110 |
| With `GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=100000000` | 1,735 | 3,770 | 3,290 | 7,070 |

## The choice

That setting can only come from the environment, and the client library runs in other people's programs. So `CopyBytes` hands `memcpy` at most 2 KiB at a time, and `Buffer`, the verbs, the journal and the sorted files all copy with it.

The journal had also moved each byte twice: once into its frame, and again to make room for the tails of its pieces. `FrameBuilder` now takes the checksum from the source and puts each byte in its final place. The format is the same.
