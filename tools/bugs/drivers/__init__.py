"""What the cases share. They drive a built Ledgerpost from outside, as its users and operators would."""
