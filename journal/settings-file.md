# Reading flags and the settings file

## The problem

Every command was to take `--config FILE`, name the cause of any mistake, and never repeat a secret. The plan was to
use CLI11's own support for such files. Reading its source (2.1.2, Debian's) ended that plan, so it was not built:

- It reads a file only for the top command, so a node's settings would need a `[memory]` section.
- It keeps no line numbers, cuts `64 MiB` into two values, and takes a `#` inside quotes for a comment.
- Its parser of the command line quotes unknown words back, `--password x` included. It also checks required flags
  first, so `--nmae m` was answered with "--name is required".

## The choice

CLI11 still holds the commands and flags, checks and stores values, lays out the help and runs the command. Weir reads
the words and the lines, and hands both over by one function. So a flag that is added to any command gets the file,
units and suggestions from its type name alone. The price is that each feature of CLI11's parser must be matched
by hand: the first version forgot optional values, and so broke a bare `--watch`.

A relative path starts at the file's folder. Against the working directory, one file would mean different things to
systemd and to `weir status`. Nodes refuse another command's setting, because a `pool-size` that is passed over
looks as if it worked. Commands that only talk to a cluster pass over it, so that they can use a node's file.

3,000 random mutations of one file gave no crash, and every refusal of the file named it. A start with 60,000 lines of
comments took 26 ms, against 17 ms with ten lines. A list is checked again at each repeat of its name: 2,000 repeats took 0.8 s.
