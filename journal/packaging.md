# One .deb, an archive, and a shared client

Weir ran only from its checkout or from an archive without the client. The library was eight static modules that need
the development packages of Abseil, fmt, spdlog, OpenSSL, xxHash and ISA-L, although its three headers use none of them.

## The client is a shared library with one exported name

`libweir.so` exports `weir::Client::Create`; all else is inline or virtual. In a fresh Debian 12 root with only `g++`, `cmake`
and `make`, the example builds against the .deb and against the archive. Static modules were not tried: Debian has no static
spdlog, fmt or ISA-L, so the user would need those packages whatever we shipped.

A shared library needs position-independent code, and the nodes use the same modules. The fear was the counters, whose
`thread_local` index then becomes a call. Compiling the modules twice would leave the program untouched, for 57 more files in every
build. So the cost was counted first, with callgrind on `weir-sim --seeds 12`, which runs owners, replicas and clients:

| the client's modules | instructions |
| --- | --- |
| As before | 2,481,237,050 |
| `-fPIC -fno-semantic-interposition` | 2,481,458,671 |

That is 0.009%, so they are compiled once. The simulator does not run the socket code.

The archive's `lib/` used to hold glibc, which a user's program must not load in place of its own. The C and C++ runtime now lies in
`libexec/runtime`, where only the launcher looks. The rest is in `lib/weir`, and patchelf lets each of those find its neighbours.

## etcd is recommended

| way | `weir local up` after `apt install` | cost |
| --- | --- | --- |
| Depend on `etcd-server` | Works | Debian starts an etcd on every node, and nobody can decline it |
| Carry a copy | Works | 21 MB that gets no security fixes |
| Recommend it | Works; after `--no-install-recommends` it names the package | None on nodes that decline it |

Only the last was built, and tried both ways.

## dpkg's own tools, not debhelper

debhelper was the first choice, for its maintainer scripts. But a node must not start before it has a name, and must not restart by
itself on an upgrade, since two memory nodes that restart together close their ranges until both are back. With
`--no-start --no-stop-on-upgrade`, debhelper 13.11's source shows that it neither stops the units on removal nor reloads systemd after
installing. The scripts had to be written anyway, and take under 30 lines.

## The units

They were tried under real systemd 252 in an emulated machine: install, start without settings, a cluster of four units under
load, `kill -9`, upgrade, removal, purge, and a new install that read the old data. Under the hardening, lease threads were
`SCHED_FIFO`, data files had `O_DIRECT`, and the kernel counted AIO contexts. `systemd-analyze security` gives both 1.8.

- `Type=notify` costs a link to libsystemd. Without it, `systemctl start` succeeds for a node that dies of a typo a moment later.
- The usual `ProtectSystem=strict` would refuse any data folder but the default, and `PrivateTmp` would delete one under `/var/tmp`
  at every stop. The memory node has neither.

## What trying it as a user found

The examples passed their tests and then failed in the fresh root. They paged from trip 42 to trip 43 under `ledger/`, where
`weir bench` had just left hundreds of binary rows. They now have a prefix of their own, and the test runs the load first.
