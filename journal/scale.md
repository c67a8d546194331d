# Scale

## Question

One machine has no real delay or loss, and holds too few peers for paths of 4 links, which start at 257
storage peers. Do the directory, the overlay and repair hold at 4,000 real processes, with real delay and
loss, the target's load, and failures of whole machines? The steps are 32 cores, then a few hundred peers on
separate machines, then 4,000 only if that works.
