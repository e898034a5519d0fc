# Members choose their rows between visits

**Decision:** a member scores a pool of rows with its last view, draws by their errors, and undoes the bias with weights. The measurements are under way.
