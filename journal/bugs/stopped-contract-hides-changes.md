# A stopped contract hid its changes with no sign

**Found by** reading `View.Reader`.

**How it showed.** A cut stops a contract whose later version it has lost, and no rule of that contract is then asked. A member that read
changes meanwhile was shown none of the contract's, and no block said `list_again`. If the contract was resumed in the same version, none
said so afterwards either, so a copy of the state could stay wrong for good.

**Cause.** The reader took "stopped" for a denial, and the fingerprint of the rules had only the contracts' versions.

**Fix.** A stopped contract gives no verdict, so its blocks say `no_verdict`. The fingerprint names the stopped contracts.
