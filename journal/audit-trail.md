# The audit trail

## Cost

