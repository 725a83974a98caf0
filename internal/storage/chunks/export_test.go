package chunks

// StagingSlabAge is how long a lane writes one staging slab.
const StagingSlabAge = stagingSlabAge
