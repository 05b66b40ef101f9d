# Out-of-order catch-up

## A second failure

## Cost

## What remains
