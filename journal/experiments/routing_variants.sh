#!/bin/bash
# Builds and runs the variants in ../gossip.md and ../reads.md. Run it from the root of a clean checkout, after `make`.
# The gossip variants need the code from before ../gossip-budget.md.
set -e
variant() {
  echo "== $1"
  sed -i "$3" "src/dht/routing/$2"
  ninja -C build "$4" > /dev/null
  git checkout -q src/dht/routing
  "build/bin/$4" "${@:5}"
}
variant "digests only" fact_store.h 's/kMaxBytes = size_t{48} \* 1024/kMaxBytes = 0/' gossip_scale news 6000
variant "echoes sent" fact_store.h 's/kMaxHashes = 2048/kMaxHashes = 0/' gossip_scale news 6000
variant "three links" gossip.cpp 's/kKeptLinks = 2/kKeptLinks = 3/' gossip_scale news 6000
variant "gap of 0.5 s" gossip.cpp 's/kNewsGap{1ms, 20ms, 2s}/kNewsGap{1ms, 20ms, 500ms}/' gossip_scale news 6000
for size in "16 5000" "1000 1500"; do
  variant "resend after 200 ms" latency_model.cpp 's/kLeastMargin = 2ms/kLeastMargin = 200ms/' read_tail $size
  variant "no memory" latency_model.cpp 's/EachStrike = 50ms/EachStrike = 0ms/' read_tail $size
  variant "random holder" holder_choice.cpp \
    's/  take(std::ranges::max(options(group), {}, worth).*/(void)worth; take(options(group)[random_.below(group.option_count)].candidate, {\&group, 1});/' \
    read_tail $size
done
