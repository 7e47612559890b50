/* A Redis write that the network holds while its port misses most copies of its range.
 *
 * A client opens a connection and sends the write W. More than GRACE ticks later it uses the key by
 * another way. The port is cut off from some memory nodes meanwhile, and the range lies on those.
 * The range may move to nodes in reach, or to new ones of which the port has not heard, and it may
 * change owners. The port may stall, and calls the roll only from the first connection on.
 *
 * W must be due before that use. fence.pml shows that this is enough.
 *
 * Each of these variants must fail:
 *   PRESENT_SET    the owner judges only by its present replica set
 *   SINCE_DUE      it looks back only to when the lease ran out, and not to when the silence began
 *   TRUST_TAKEOVER a new owner takes its set for as old as need be
 *   BLIND_RENEWAL  exceptions date from each new period, although new nodes may be unknown
 *   SIGNS_DATE     exceptions date from the last sign of life, although that showed no range's place
 *   NO_KNOCK       signs of life from before the first roll call count for a connection
 * This one must fail too, which shows that the rule is not met by fencing everything:
 *   SHOW_OTHERS    a write to a range in reach is born when it is read, although the port missed others
 */
#define GRACE 1
#ifndef END
#define END 5
#endif
#define NEVER 255
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte now = 1;
bool cut;

mtype = { near, far, novel, closed, open, on_way };
mtype place = near, w = closed;
byte opened_at, sent_at, used_at;

/* The range's owner: until when the range lay on those nodes, and since when it knows that. */
byte far_until, novel_until, known_since, joined_at = NEVER;

/* The port. Its exceptions date from `missed_at`, and name the new nodes once it has heard of them. */
bool calls, names_novel;
byte contact_at = 1, whole_at = 1, missed_at = NEVER, informed_at;

/* What holds for the lease period in which the connection was last known to be current. */
bool is_behind, own_names_novel;
byte own_missed_at = NEVER, own_ended_at = NEVER;

#define HELD (w == on_way && now <= sent_at + GRACE)
#ifdef SIGNS_DATE
#define whole_at contact_at
#endif
#define OUT_OF_REACH (cut && place != near)

inline begin() {
  is_behind = w != closed;
#ifdef BLIND_RENEWAL
  missed_at = (cut && calls -> now : NEVER);
  whole_at = now;
#else
  missed_at = (cut && calls -> MAX(MIN(missed_at, MIN(contact_at, whole_at)), informed_at) : NEVER);
#endif
  names_novel = false
}

inline move_to(next) {
  if :: place == far -> far_until = now :: place == novel -> novel_until = now :: else fi;
  place = next
}

active proctype world() {
  do
  /* A door that stalls for longer refuses the connection's writes. */
  :: d_step { now < END && (!HELD || OUT_OF_REACH) &&
              (calls || w == closed || now < opened_at + GRACE) -> now++ }
  :: d_step { !cut && place != novel -> cut = true }
  :: d_step { cut && !HELD -> cut = false }
  :: d_step { place != far -> move_to(far) }
  :: d_step { place != near && !HELD -> move_to(near) }
  /* It gets there from a set that the port knows that it misses, or will at its first roll call. */
  :: d_step { place == far && (missed_at != NEVER || !calls) && cut && joined_at == NEVER ->
       joined_at = now; move_to(novel) }
  :: d_step { known_since < now -> far_until = 0; novel_until = 0;
#ifndef TRUST_TAKEOVER
       known_since = now
#endif
     }
  :: d_step { informed_at < now -> informed_at = now }

  /* The client. Its connection is current again once it has paused with nothing on the way. */
  :: d_step { w == closed -> w = open; opened_at = now; own_ended_at = NEVER;
       own_missed_at = missed_at; own_names_novel = names_novel }
  :: d_step { w == open && calls && is_behind -> is_behind = false; own_ended_at = NEVER;
       own_missed_at = missed_at; own_names_novel = names_novel }
  :: d_step { w == open -> w = on_way; sent_at = now }
  :: d_step { w == on_way && !HELD && used_at == 0 -> used_at = now }

  :: d_step { w != closed && !calls -> calls = true;
#ifndef NO_KNOCK
       contact_at = MIN(contact_at, opened_at)
#endif
     }

  /* A contact, or a sign of life. */
  :: d_step {
       if
       :: now > contact_at + GRACE ->
          own_ended_at = MIN(own_ended_at, MIN(contact_at, own_missed_at));
          begin()
       :: now <= contact_at + GRACE && missed_at != NEVER && now > missed_at + GRACE &&
          (!cut || informed_at > missed_at) -> begin()
       :: else ->
          missed_at = (cut && calls -> MIN(missed_at, MIN(contact_at, MAX(whole_at, informed_at))) : NEVER);
          if :: !is_behind -> own_missed_at = missed_at :: else fi
       fi;
       names_novel = missed_at != NEVER && (names_novel || (joined_at != NEVER && informed_at > joined_at));
       own_missed_at = MIN(own_missed_at, missed_at);
       own_names_novel = own_names_novel || names_novel;
       if :: calls && !cut -> whole_at = now :: else fi;
       contact_at = now }

  /* The port reads W, and the owner dates it. */
  :: d_step { w == on_way && calls ->
       byte born = MIN(contact_at, own_ended_at);
#ifdef SINCE_DUE
       byte since = (own_missed_at == NEVER -> NEVER : own_missed_at + GRACE);
#else
       byte since = own_missed_at;
#endif
       if
       :: own_missed_at != NEVER && (place == far || (own_names_novel && place == novel)
#ifndef PRESENT_SET
          || known_since >= since || far_until >= since || (own_names_novel && novel_until >= since)
#endif
          ) -> born = MIN(born, own_missed_at)
       :: else
       fi;
#ifdef SHOW_OTHERS
       assert(!(born == now && own_missed_at + GRACE < now));
#endif
       assert(used_at == 0 || used_at > born + GRACE) };
     break
  od
}
