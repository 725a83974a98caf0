package chunks

// StagingSlabAge is how long a slab writer writes one staging slab.
const StagingSlabAge = stagingSlabAge
